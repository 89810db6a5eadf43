// Runs Cargo with the given arguments, and copies the addon that it builds to tiermem.node.

import { execFileSync } from "node:child_process";
import { copyFileSync, rmSync } from "node:fs";

const [command, ...options] = process.argv.slice(2);
const output = execFileSync(
  "cargo",
  [command, "--locked", "--message-format=json-render-diagnostics", ...options],
  {
    encoding: "utf8",
    maxBuffer: Infinity,
    stdio: ["ignore", "pipe", "inherit"],
  },
);
const messages = output
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const artifact = messages.findLast((message) => message.target?.name === "tiermem_addon");
const addonPath = new URL("../tiermem.node", import.meta.url);
// Overwriting the file in place would crash the processes that have loaded it.
rmSync(addonPath, { force: true });
copyFileSync(artifact.filenames[0], addonPath);
