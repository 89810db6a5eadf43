// One agent turn: store a memory and a trace record atomically, and recall the memory by a search.

import { Client } from "tiermem";

const group = new Client().group("example-bela-js", "trip-planning");

const text = "Lisbon in May";
const { firstOffsets } = await group.commit({
  puts: { "fact-1": { data: text, text, embedding: [0.1, 0.2], attributes: { topic: "travel" } } },
  appends: { turns: ["Where did I want to go?"] },
});

const { hits } = await group.search({
  vector: [0.1, 0.2],
  text: "lisbon",
  filter: { topic: "travel" },
});
console.log(`Recalled: ${hits[0].data}. This is turn ${firstOffsets.turns + 1}.`);
