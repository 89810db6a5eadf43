// A read lies between a clear and the append of a compaction item, after a change by another writer.
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const [scenario, mode] = process.argv.slice(2);
const session = new TiermemSession("chat", new Client());
const otherWriter = new TiermemSession("chat", new Client());
const addItem = (content) => otherWriter.addItems([{ role: "user", content }]);

await session.getItems();
await addItem("note");
try {
  // The SDK reads again, for its rollback.
  if (scenario === "compaction") await session.getItems();
  if (scenario === "reset" && mode === "control") await otherWriter.clearSession();
  else await session.clearSession();
  if (scenario === "compaction") await addItem("later");
  if (mode !== "control") await session.getItems();
  await session.addItems([{ type: "compaction", encrypted_content: "summary" }]);
} catch (error) {
  if (error.name !== "ConflictError") throw error;
}
console.log(JSON.stringify((await otherWriter.getItems()).map((item) => item.content ?? item.encrypted_content)));
