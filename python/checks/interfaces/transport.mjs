// Runs the calls of transports.py through the TypeScript package. Usage: PACKAGE_DIRECTORY ENDPOINTS

import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { pathToFileURL } from "node:url";

const [packageDirectory, endpoints] = process.argv.slice(2);
const { Client } = await import(pathToFileURL(`${packageDirectory}/dist/index.js`));
const sharedClient = new Client(endpoints);

const decodeData = (text) => Buffer.from(text, "base64");
const encodeData = (data) => data.toString("base64");
const convertObject = (object) => ({ ...object, data: encodeData(object.data) });

async function* streamChunks(data) {
  for (let offset = 0; offset < data.length; offset += 100_003) {
    yield data.subarray(offset, offset + 100_003);
  }
}

async function runCall({ operation, namespace, group: name, body, timeout, request_id }) {
  const client = sharedClient.withTimeout(timeout * 1000);
  if (operation === "request_id") return { request_id: await client.createRequestId() };
  const group = name && client.group(namespace, name);
  if (operation === "get") {
    const download = await group.open(body.name, { offset: body.offset });
    return { version: download.object.version, data: encodeData(await buffer(download)) };
  }
  if (operation === "put") {
    const { version } = await group.commit({
      puts: new Map(body.puts.map(({ name, data }) => [name, streamChunks(decodeData(data))])),
      ifObjectVersions: new Map(body.conditions.map(({ name, version }) => [name, version])),
      requestId: request_id,
    });
    return { version, first_offsets: [] };
  }
  if (operation === "append_item" || operation === "list_items") {
    const { runFrameworkCall } = await import("./frameworks.mjs");
    return runFrameworkCall(packageDirectory, client, timeout, body);
  }
  if (operation === "commit") {
    const result = await group.commit({
      puts: new Map(
        body.puts.map(({ name, ...put }) => [name, { ...put, data: decodeData(put.data) }]),
      ),
      appends: new Map(body.appends.map(({ name, records }) => [name, records.map(decodeData)])),
      deletes: body.deletes,
      deleteRanges: body.delete_ranges,
      deleteGroup: body.delete_group,
      ifVersion: body.if_version,
      requestId: request_id,
    });
    return { version: result.version, first_offsets: Object.values(result.firstOffsets) };
  }
  if (operation === "read") {
    const traces = new Map(body.traces.map(({ name, last }) => [name, { last }]));
    const snapshot = await group.read([], { ...body, traces });
    return {
      ...snapshot,
      ranges: snapshot.ranges.map((page) => ({ objects: page.objects.map(convertObject) })),
      traces: Object.values(snapshot.traces).map((trace) => ({
        length: trace.length,
        records: trace.records.map(encodeData),
      })),
    };
  }
  const { name_prefix: namePrefix, ...otherOptions } = body;
  const options = { ...otherOptions, namePrefix };
  const { version, hits } = await (group
    ? group.search(options)
    : client.search(namespace, options));
  return {
    version,
    hits: hits.map((hit) => ({ ...convertObject(hit), group_version: hit.groupVersion })),
  };
}

createInterface({ input: process.stdin }).on("line", async (line) => {
  const call = JSON.parse(line);
  const reply = await runCall(call).then(
    (result) => ({ result }),
    (error) => ({ error: error.name, message: error.message }),
  );
  console.log(JSON.stringify({ id: call.id, ...reply }));
});
