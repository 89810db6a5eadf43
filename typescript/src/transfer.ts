/** Streams values to and from the addon in bounded memory. */

import { Readable } from "node:stream";
import { convertData } from "./arguments.js";
import { InvalidArgumentError } from "./errors.js";
import type * as native from "./native.js";
import { awaitCall } from "./native.js";
import { createObject } from "./results.js";
import type { Download } from "./types.js";

interface StreamedPut {
  name: string;
  source?: AsyncIterable<unknown>;
  upload?: native.Upload;
}

const usedSources = new WeakSet<object>();

/** The package `readable-stream` has its own class. */
function isNodeStream(source: unknown): source is Readable {
  const stream = source as Partial<Readable> | undefined;
  return typeof stream?.read === "function" && typeof stream.listenerCount === "function";
}

/** A caller may read the start of a stream itself, but a flowing stream drops chunks unnoticed. */
function hasLostChunks(source: unknown): boolean {
  if (!isNodeStream(source) || !source.readableDidRead) return false;
  return source.readableEnded || !!source.readableFlowing || source.listenerCount("data") > 0;
}

function createConsumedError(name: string): InvalidArgumentError {
  return new InvalidArgumentError(
    `the stream of ${JSON.stringify(name)} was read by other code before the commit; create a new one`,
  );
}

/** Refuses a second use of a source. A consumed one ends without an error, as if it were empty. */
export function reserveSources(puts: StreamedPut[]): void {
  for (const { name, source } of puts) {
    if (!source) continue;
    if (usedSources.has(source)) {
      throw new InvalidArgumentError(
        `the stream of ${JSON.stringify(name)} was passed to an earlier put; create a new one`,
      );
    }
    if (hasLostChunks(source)) throw createConsumedError(name);
    usedSources.add(source);
  }
}

async function sendSources(puts: StreamedPut[]): Promise<void> {
  for (const { name, source, upload } of puts) {
    if (!source || !upload) continue;
    // A web stream does not show whether other code has read its start, or all of it.
    let isConsumed = source instanceof ReadableStream && Readable.isDisturbed(source as never);
    for await (const value of source) {
      isConsumed = false;
      const chunk = convertData(`a chunk of ${JSON.stringify(name)}`, value);
      if (chunk.length > 0 && !(await upload.sendChunk(chunk))) return;
    }
    if (isConsumed) throw createConsumedError(name);
    await upload.sendChunk(new Uint8Array());
  }
}

/** Feeds the sources of `puts` to `commit`. An error of a source fails it without an effect. */
export async function awaitUpload<Result>(
  commit: native.Call<Result>,
  puts: StreamedPut[],
): Promise<Result> {
  const sourceErrors: unknown[] = [];
  const abortCommit = (error: unknown) => {
    sourceErrors.push(error);
    for (const put of puts) put.upload?.close();
  };
  const streams = puts.map((put) => put.source).filter(isNodeStream);
  for (const stream of streams) {
    // A Node.js stream without a listener ends the process if it fails before its turn.
    stream.on("error", abortCommit);
    // Unlike `pause`, this also keeps a later `pipe` or `resume` from dropping its chunks.
    stream.on("readable", () => {});
  }
  // The commit can fail while a source is blocked, so it does not wait for the sources.
  sendSources(puts).catch(abortCommit);
  try {
    return await awaitCall(commit);
  } catch (error) {
    for (const stream of streams) stream.destroy();
    throw sourceErrors.length > 0 && error instanceof InvalidArgumentError
      ? sourceErrors[0]
      : error;
  }
}

export function createDownload(object: native.StoredObject, download: native.Download): Download {
  let isIterated = false;
  return {
    object: createObject(object),
    close: () => download.close(),
    async *[Symbol.asyncIterator]() {
      if (isIterated) {
        throw new InvalidArgumentError(
          `the download of ${JSON.stringify(object.name)} is closed or in use; open it again`,
        );
      }
      isIterated = true;
      try {
        while (true) {
          const chunk = await awaitCall(download.readChunk());
          if (!chunk) return;
          yield chunk;
        }
      } finally {
        download.close();
      }
    },
  };
}
