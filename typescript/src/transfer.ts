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

/** Refuses a second use of a source. A consumed one ends without an error, as if it were empty. */
export function reserveSources(puts: StreamedPut[]): void {
  for (const { name, source } of puts) {
    if (!source) continue;
    if (usedSources.has(source)) {
      throw new InvalidArgumentError(
        `the stream of ${JSON.stringify(name)} was passed to an earlier put; create a new one`,
      );
    }
    usedSources.add(source);
  }
}

async function sendSources(puts: StreamedPut[]): Promise<void> {
  for (const { name, source, upload } of puts) {
    if (!source || !upload) continue;
    for await (const value of source) {
      const chunk = convertData(`a chunk of ${JSON.stringify(name)}`, value);
      if (chunk.length > 0 && !(await upload.sendChunk(chunk))) return;
    }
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
  // A Node.js stream without a listener ends the process if it fails before its turn.
  const streams = puts.map((put) => put.source).filter((source) => source instanceof Readable);
  for (const stream of streams) stream.on("error", abortCommit);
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
  return {
    object: createObject(object),
    close: () => download.close(),
    async *[Symbol.asyncIterator]() {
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
