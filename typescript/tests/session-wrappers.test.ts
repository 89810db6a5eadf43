/** Without a run context, each call has the effect that it has in the SDK's own session. */

import { execFile } from "node:child_process";
import { readFileSync, rmSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { build } from "rolldown";
import { describe, expect, onTestFinished, test } from "vitest";
import { SEED_COUNT } from "./agent-turns.js";
import { createTemporaryDirectory } from "./cluster.js";
import { compareSessions, WRAPPERS } from "./session-differential.js";
import { createRange } from "./support.js";

describe.each(Object.keys(WRAPPERS))("through a %s wrapper", (kind) => {
  test.each(createRange(SEED_COUNT))("the session equals MemorySession (seed %d)", (seed) =>
    compareSessions(kind, seed),
  );
});

test("the session equals MemorySession in a minified bundle", async () => {
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true }));
  symlinkSync(join(import.meta.dirname, "../tiermem.node"), join(directory, "tiermem.node"));
  const file = join(directory, "dist/bundle.mjs");
  await build({
    input: join(import.meta.dirname, "session-differential.ts"),
    platform: "node",
    logLevel: "silent",
    output: { file, minify: true, codeSplitting: false },
  });
  expect(readFileSync(file, "utf8")).not.toContain("replaceSessionItemsWithRecovery");
  const program = `
    const { compareSessions, WRAPPERS } = await import(${JSON.stringify(file)});
    for (const kind of Object.keys(WRAPPERS))
      for (const seed of [0, 1]) await compareSessions(kind, seed);
    console.log("equal");`;
  const options = ["--input-type=module", "--eval", program];
  expect((await promisify(execFile)(process.execPath, options)).stdout).toBe("equal\n");
});
