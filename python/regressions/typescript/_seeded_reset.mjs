// Worker A resets a session. Worker B stores a turn. A then appends a summary of the new history.
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const isControl = process.argv[2] === "control";
const createItems = (content) => [{ role: "user", content }];
const createSession = () => new TiermemSession("chat", new Client());
const readTexts = async (session) => (await session.getItems()).map((item) => item.encrypted_content ?? item.content);
const [first, second] = [createSession(), createSession()];

await first.getItems();
await first.addItems(createItems("secret"));
await (isControl ? createSession() : first).clearSession();
await second.addItems(createItems("new turn"));
const afterReset = await readTexts(first);
const outcome = await first
  .addItems([{ type: "compaction", encrypted_content: `summary of ${afterReset}` }])
  .then(() => "ok", (error) => error.name);
console.log(JSON.stringify({ afterReset, outcome, stored: await readTexts(second) }));
