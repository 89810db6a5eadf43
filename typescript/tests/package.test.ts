/** Installs the result of `npm pack` outside the checkout, and runs the examples against it. */

import { execFile } from "node:child_process";
import { cpSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, test } from "vitest";
import { createTemporaryDirectory } from "./cluster.js";

const EXPECTED_OUTPUTS = {
  "client.js": ["Recalled: Lisbon in May. This is turn 1.", "This is turn 2."],
  "langgraph.js": ["2 messages and 0 memories", "4 messages and 1 memories"],
  "openai-agents.js": ["This is question 1.", "This is question 2."],
};
const packageDirectory = join(import.meta.dirname, "..");
const projectDirectory = createTemporaryDirectory();

async function runProgram(program: string, ...options: string[]): Promise<string> {
  return (await promisify(execFile)(program, options, { cwd: projectDirectory })).stdout.trim();
}

beforeAll(async () => {
  writeFileSync(join(projectDirectory, "package.json"), '{"type": "module"}');
  const archive = await runProgram("npm", "pack", "--ignore-scripts", packageDirectory);
  await runProgram("npm", "install", "--offline", "--legacy-peer-deps", `./${archive}`);
  await runProgram("node", "--input-type=commonjs", "--eval", 'new (require("tiermem").Client)()');
  for (const scope of ["@langchain", "@openai", "@types"]) {
    symlinkSync(
      join(packageDirectory, "node_modules", scope),
      join(projectDirectory, "node_modules", scope),
    );
  }
  cpSync(join(packageDirectory, "examples"), projectDirectory, { recursive: true });
});

afterAll(() => rmSync(projectDirectory, { recursive: true }));

test.concurrent.each(readdirSync(join(packageDirectory, "examples")))(
  "a second run of %s remembers the first",
  async (name) => {
    for (const expected of EXPECTED_OUTPUTS[name])
      expect(await runProgram("node", name)).toContain(expected);
  },
);

test("the examples of the manual have correct types", async () => {
  const manual = readFileSync(join(packageDirectory, "../docs/guide/typescript.md"), "utf8");
  const examples = Array.from(manual.matchAll(/```ts\n(.*?)```/gs), (match) => match[1]);
  expect(examples).not.toEqual([]);
  writeFileSync(join(projectDirectory, "manual.ts"), examples.join("\n"));
  const compiler = join(packageDirectory, "node_modules/.bin/tsc");
  const output = runProgram(
    compiler,
    "--noEmit",
    "--strict",
    "--skipLibCheck",
    "--module",
    "nodenext",
    "manual.ts",
  );
  expect(await output.catch((error) => error.stdout)).toBe("");
});
