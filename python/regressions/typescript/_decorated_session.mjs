// Prints the stored texts after a run, during whose model call another client clears the session.
import { Agent, Runner, Usage } from "@openai/agents-core";
import { Client } from "tiermem";
import { TiermemSession } from "tiermem/openai-agents";

class DecoratedSession extends TiermemSession {
  constructor(...parameters) {
    super(...parameters);
    const addItems = this.addItems.bind(this);
    this.addItems = (items) => addItems(items);
  }
}

class OverridingSession extends TiermemSession {
  addItems = (items) => super.addItems(items);
}

const Session = process.argv[2] === "control" ? OverridingSession : DecoratedSession;
const session = new Session("chat", new Client());
const otherSession = new TiermemSession("chat", new Client());
await otherSession.addItems([{ role: "user", content: "secret" }]);
const model = {
  async getResponse() {
    await otherSession.clearSession();
    const content = [{ type: "output_text", text: "answer" }];
    const output = [
      { type: "compaction", encrypted_content: "summary of the secret" },
      { type: "message", role: "assistant", status: "completed", content },
    ];
    return { usage: new Usage(), output };
  },
};
const runner = new Runner({ tracingDisabled: true });
await runner.run(new Agent({ name: "agent", model }), "hi", { session }).catch((error) => {
  if (error.name !== "ConflictError") throw error;
});
const items = await otherSession.getItems();
console.log(JSON.stringify(items.map((item) => item.encrypted_content ?? item.type)));
