// Answers each request with the number of words in its text. It prints its address.

import { Client } from "zoweave";

const client = new Client();
const agent = await client.openAgent("word-count");
agent.serve({
  concurrency: 64,
  onMessage: ({ payload }) => ({ wordCount: String(payload).match(/\S+/g)?.length ?? 0 }),
});
console.log(agent.address);
process.once("SIGINT", () => client.close());
