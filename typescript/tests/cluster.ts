/** Starts local clusters from the binary that `TIERMEM_BINARY` names. */

import assert from "node:assert";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const NODE_COUNT = 5;
const PORTS_PER_NODE = 4;

/** As in the launcher, a UDP socket on the first port of each server reserves its ports. */
async function reservePorts(): Promise<number> {
  const basePort = PORTS_PER_NODE * randomInt(2500, 7490);
  const sockets = Array.from({ length: NODE_COUNT + 1 }, (_, index) =>
    createSocket("udp4")
      .bind(basePort + PORTS_PER_NODE * index, "127.0.0.1")
      .unref(),
  );
  const results = await Promise.allSettled(sockets.map((socket) => once(socket, "listening")));
  if (results.every((result) => result.status === "fulfilled")) return basePort;
  for (const socket of sockets) socket.close();
  return await reservePorts();
}

export function getBinary(): string {
  const binary = process.env.TIERMEM_BINARY;
  assert(binary, "set TIERMEM_BINARY to the path of the tiermem binary, or run `cargo xtask test`");
  return binary;
}

export function createTemporaryDirectory(): string {
  return mkdtempSync(join(tmpdir(), "tiermem-"));
}

export async function startCluster(options: string[] = []) {
  const directory = createTemporaryDirectory();
  const basePort = String(await reservePorts());
  const launcher = spawn(
    getBinary(),
    ["up", "--data-dir", directory, "--base-port", basePort, ...options],
    { stdio: ["ignore", "ignore", "pipe"] },
  );
  const exit = once(launcher, "exit");
  const log: Buffer[] = [];
  launcher.stderr.on("data", (chunk) => log.push(chunk));
  const manifestPath = join(directory, "cluster.json");
  while (!existsSync(manifestPath)) {
    const hasExited = await Promise.race([exit, sleep(50)]);
    assert(!hasExited, `the cluster did not start:\n${Buffer.concat(log)}`);
  }
  const manifest: { endpoints: string[]; nodes: { pid: number }[] } = JSON.parse(
    readFileSync(manifestPath, "utf8"),
  );
  return {
    endpoints: manifest.endpoints.join(","),
    signalNodes(signal: NodeJS.Signals) {
      for (const { pid } of manifest.nodes) process.kill(pid, signal);
    },
    async stop() {
      launcher.kill();
      await exit;
      rmSync(directory, { recursive: true });
    },
  };
}

/** Vitest's global set-up: the cluster of all tests that inject no fault into the nodes. */
export async function setup() {
  const cluster = await startCluster();
  process.env.TIERMEM_ENDPOINTS = cluster.endpoints;
  return cluster.stop;
}
