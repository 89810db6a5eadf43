import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    // LangGraph's validation suite expects `describe` and `expect` to be global.
    globals: true,
    globalSetup: "tests/cluster.ts",
    maxWorkers: 4,
    testTimeout: 120_000,
    hookTimeout: 120_000,
    env: { LANGSMITH_TRACING: "false", OPENAI_AGENTS_DISABLE_TRACING: "1" },
  },
});
