// Deletes the thread for each input line. With the argument "list", prints its checkpoints.
import { createInterface } from "node:readline";
import { Client } from "tiermem";
import { TiermemSaver } from "tiermem/langgraph";

const saver = new TiermemSaver(new Client());
if (process.argv[2] === "list") {
  const values = [];
  for await (const { checkpoint } of saver.list({ configurable: { thread_id: "thread" } }))
    values.push(checkpoint.channel_values);
  console.log(JSON.stringify(values));
} else {
  for await (const _ of createInterface({ input: process.stdin })) {
    await saver.deleteThread("thread");
    console.log("{}");
  }
}
