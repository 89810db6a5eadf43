// A read lies between a clear and the append of a compaction item, after a change by another writer.
import { Agent, Runner, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

const [scenario, mode] = process.argv.slice(2);
const session = new TiermemSession(scenario, new Client());
const otherWriter = new TiermemSession(scenario, new Client());
const addItem = (content) => otherWriter.addItems([{ role: "user", content }]);

const SUMMARY = { type: "compaction", encrypted_content: "summary" };
const ignoreConflict = (error) => {
  if (error.name !== "ConflictError") throw error;
};

async function runAfterClear() {
  if (scenario !== "reset") await addItem("later");
  if (mode !== "control") await session.getItems();
}

if (scenario === "runner") {
  // The runner's clear is not refused, so its append follows the read.
  const wrapper = { addItems: (items) => runAfterClear().then(() => session.addItems(items)) };
  for (const method of ["getSessionId", "getItems", "popItem", "clearSession"]) wrapper[method] = () => session[method]();
  const getResponse = () => addItem("note").then(() => ({ usage: new Usage(), output: [SUMMARY, reply] }));
  const reply = { type: "message", role: "assistant", status: "completed", content: [{ type: "output_text", text: "reply" }] };
  const agent = new Agent({ name: "agent", model: { getResponse } });
  await new Runner({ tracingDisabled: true }).run(agent, "question", { session: wrapper }).catch(ignoreConflict);
} else {
  await session.getItems();
  await addItem("note");
  // The SDK reads again, for its rollback.
  if (scenario === "compaction") await session.getItems();
  const clearingSession = scenario === "reset" && mode === "control" ? otherWriter : session;
  const isCleared = await clearingSession.clearSession().then(() => true, ignoreConflict);
  await runAfterClear();
  if (isCleared) await session.addItems([SUMMARY]).catch(ignoreConflict);
}
const items = await otherWriter.getItems();
console.log(JSON.stringify(items.map((item) => item.content?.[0].text ?? item.content ?? item.encrypted_content)));
