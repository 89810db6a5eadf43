// Stores a time as a `number` attribute, and reads it back with a search.
import { Client } from "tiermem";

const time = 1736481947123 * (process.argv[2] === "control" ? 1e3 : 1e6);
const group = new Client().group("bela", "events");
await group.commit({ puts: { event: { data: "", attributes: { time } } } });
const [{ attributes }] = (await group.search({ filter: { time } })).hits;
const result = {
  written: `number ${BigInt(time)}`,
  read: `${typeof attributes.time} ${BigInt(attributes.time)}`,
};
console.log(JSON.stringify(result));
