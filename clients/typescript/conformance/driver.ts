/** This package's driver for the conformance suite, whose README defines the commands. */

import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import {
  ApiError,
  Client,
  DeliveryError,
  ExactNumber,
  FileInfo,
  type Message,
  RetryLaterError,
  type Task,
  TaskError,
  TaskRestartedError,
  UnconfirmedError,
} from "zoweave";

type Payload = { text?: string; json?: unknown; base64?: string };
type Call = { to: string; text: string; is_task: boolean; headers?: Record<string, string> };
type Tokens = { rate: number; count: number };
type Command =
  | {
      command: "serve";
      concurrency: number;
      concurrency_per_agent?: number;
      lease_ms: number;
      redeliver: boolean;
      max_attempts: number;
    }
  | { command: "resume" }
  | { command: "create_channel"; to: string }
  | { command: "use_channel"; channel: string; texts: string[]; after: number; count: number }
  | { command: "remove_member"; channel: string; to: string }
  | { command: "send"; to: string; payloads: Payload[]; key: string | null; ttl_ms: number }
  | { command: "request"; to: string; payloads: Payload[]; key?: string; ttl_ms?: number }
  | { command: "send_file"; to: string; path: string; key?: string }
  | { command: "request_file"; to: string; path: string; output_path: string }
  | { command: "wait_for_outcome"; id: string }
  | { command: "wait_for_result"; to: string; text: string }
  | {
      command: "run_task";
      to: string;
      text: string;
      key: string | null;
      task_id: string | null;
      cancel: boolean;
      awaits_resume: boolean;
      pauses: boolean;
    }
  | { command: "read_transcript"; task_id: string; index?: number; allows_restarts?: boolean }
  | { command: "submit"; calls: Call[] }
  | { command: "cancel_tasks"; to: string; count: number }
  | { command: "list_queues" | "list_dead_letters" | "cancel_messages" }
  | { command: "follow_events"; types: string[] }
  | { command: "measure"; to: string; lane_count: number; message_count: number; size: number };

let resumeHandlers: () => void;
const resumed = new Promise<void>((resolve) => (resumeHandlers = resolve));
const client = new Client();
const agent = await client.openAgent(process.argv[2]!);
printRecord("address", agent.address);
for await (const line of createInterface(process.stdin)) {
  void runCommand(JSON.parse(line) as Command)
    .catch(describeError)
    .then((result) => printRecord("result", result));
}
await client.close();

async function runCommand(command: Command): Promise<unknown> {
  switch (command.command) {
    case "serve": {
      const { concurrency, lease_ms: leaseMs, redeliver } = command;
      (command.concurrency_per_agent ? client : agent).serve({
        concurrencyPerAgent: command.concurrency_per_agent,
        onMessage: handleMessage,
        onTask: handleTask,
        concurrency,
        leaseMs,
        redeliver,
        maxAttempts: command.max_attempts,
      });
      return null;
    }
    case "resume":
      return resumeHandlers();
    case "send": {
      const options = { idempotencyKey: command.key ?? undefined, ttlMs: command.ttl_ms };
      const sends = command.payloads.map((payload) =>
        agent.send(command.to, decodePayload(payload), options),
      );
      return Promise.all(sends.map((send) => send.then(() => "delivered", describeError)));
    }
    case "create_channel":
      return (await agent.createChannel("room", { members: [command.to] })).address;
    case "use_channel": {
      const [channel, posts] = [await agent.joinChannel(command.channel), [] as unknown[]];
      for (const text of command.texts) printRecord("posted", await channel.post(text));
      if (command.count === 0) return posts;
      for await (const { index, author, payload } of channel.followPosts(command.after)) {
        if (posts.push([index, author, payload]) === command.count) break;
      }
      return posts;
    }
    case "remove_member":
      return (await agent.joinChannel(command.channel)).changeMembers({ remove: [command.to] });
    case "send_file":
      await agent.sendFile(command.to, command.path, { idempotencyKey: command.key });
      return "delivered";
    case "request_file": {
      const reply = await agent.request(command.to, await agent.uploadFile(command.path));
      return reply.saveTo(command.output_path);
    }
    case "wait_for_outcome":
      return agent.waitForOutcome(command.id);
    case "wait_for_result": {
      const task = await agent.openTask(command.to, command.text);
      printRecord("task", task.id);
      await resumed;
      return (await task.waitForResult()).payload;
    }
    case "request": {
      const replies = command.payloads.map((payload) =>
        agent.request(command.to, decodePayload(payload), {
          idempotencyKey: command.key,
          ttlMs: command.ttl_ms,
        }),
      );
      return (await Promise.all(replies)).map(encodePayload);
    }
    case "run_task": {
      const task = command.task_id
        ? await agent.resumeTask(command.task_id)
        : await agent.openTask(command.to, command.text, {
            idempotencyKey: command.key ?? undefined,
          });
      printRecord("task", task.id);
      const updates = [];
      for await (const update of task) {
        updates.push([update.task?.state, update.payload]);
        if (update.task?.reason) printRecord("reason", update.task.reason);
        printRecord("update", update.task?.state);
        if (command.pauses) await resumed;
        if (command.cancel) await task.cancel();
        else if (update.task?.state === "input_required") {
          if (command.awaits_resume) await resumed;
          await task.sendUpdate("input", undefined, { headers: { step: "answer" } });
          if (update.payload === "twice") await task.sendUpdate("addendum");
        }
      }
      return updates;
    }
    case "read_transcript": {
      const task = await agent.resumeTask(command.task_id, { index: command.index });
      task.allowsRestarts = command.allows_restarts ?? false;
      while (!task.isFinished) {
        printRecord("entry", await task.receiveUpdate().then(describeEntry, describeReadError));
      }
      return null;
    }
    case "submit":
      await Promise.all(
        command.calls.map(({ to, text, is_task, headers }) =>
          is_task ? agent.openTask(to, text, { headers }) : agent.submit(to, text, { headers }),
        ),
      );
      return null;
    case "cancel_tasks":
      for (let index = 0; index < command.count; index++) {
        await (await agent.openTask(command.to, `${index}`)).cancel();
      }
      return null;
    case "cancel_messages":
      return Promise.all(
        (await agent.listPendingMessages()).map(({ id }) => agent.cancelMessage(id)),
      );
    case "list_dead_letters":
      return (await agent.listDeadLetters()).map(({ message, reason, unverified }) => [
        message.payload,
        reason,
        unverified,
      ]);
    case "list_queues":
      return (await agent.listQueues()).map((queue) => ({
        waiting_count: queue.waitingCount,
        claimed_count: queue.claimedCount,
        byte_count: queue.byteCount,
        oldest_age_ms: queue.oldestAgeMs,
        consumer_count: queue.consumerCount,
      }));
    case "follow_events": {
      const stream = await client.followEvents({ types: command.types });
      printRecord("result", null);
      for await (const event of stream) printRecord("event", event);
      return null;
    }
    case "measure": {
      const latencies: number[] = [];
      const measureLane = async () => {
        for (let index = 0; index < command.message_count; index++) {
          const start = performance.now();
          await agent.send(command.to, "x".repeat(command.size));
          latencies.push((performance.now() - start) / 1000);
        }
      };
      await Promise.all(Array.from({ length: command.lane_count }, measureLane));
      return latencies;
    }
  }
}

function recordStart({ payload: text, headers, attempt }: Message): void {
  if (typeof text === "string" && !text.startsWith("x"))
    printRecord("started", { text, headers, attempt });
}

async function handleMessage(message: Message): Promise<unknown> {
  recordStart(message);
  const { payload } = message;
  if (payload instanceof FileInfo) {
    const path = `${process.env.OUTPUT_DIRECTORY}/${message.id}`;
    await message.saveTo(path);
    printRecord("saved", { name: payload.name, path });
    return payload;
  }
  if (!(typeof payload === "string" && payload.startsWith("x")))
    printRecord("handled", encodePayload(message));
  if (payload === "stall") Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5000);
  if (payload === "retry") retryEarlyAttempt(message);
  if (payload === "fail") throw new Error("requested failure");
  if (payload === "block") await resumed;
  return payload;
}

async function handleTask(request: Message, task: Task): Promise<unknown> {
  recordStart(request);
  if (Number.isInteger(Number(request.payload))) return request.payload;
  if (typeof request.payload === "object") return writeTokens(task, request.payload as Tokens);
  switch (request.payload) {
    case "oversized":
      return "x".repeat((16 << 20) + 1);
    case "stream":
      await Promise.all(
        Array.from({ length: 50 }, (_, index) => task.sendUpdate(`${index}`, "working")),
      );
      return "done";
    case "write":
      for (let index = 0; index < 500; index++) {
        await task.write(`${index},`);
        if (index === 249) await Promise.all([task.sendUpdate("|"), resumed]);
      }
      return "done";
    case "unicode":
      await task.write("a\ud83d");
      await task.flush();
      await task.write("\ude00" + "😀".repeat((5 << 20) - 1));
      return "done";
    case "flood":
    case "overflow":
      for (let index = 0; index < (request.payload === "flood" ? 40 : 17); index++) {
        await task.write("x".repeat(1 << 20));
        printRecord("written", index);
      }
      await task.write("end");
      return "done";
    case "ask":
    case "listen": {
      await task.sendUpdate("question", request.payload === "ask" ? "input_required" : "working");
      const answer = await task.receiveUpdate();
      printRecord("input_headers", answer?.headers);
      return answer?.payload;
    }
    case "interview":
    case "upload": {
      const answers = [];
      for (const question of ["first", "second"]) {
        await task.sendUpdate(question, "input_required");
        answers.push((await task.receiveUpdate())?.payload);
      }
      while (request.payload === "upload" && answers.at(-1) !== "end") {
        const input = await task.receiveUpdate();
        if (!input) break;
        answers.push(input.payload);
      }
      return answers.join();
    }
    case "collect": {
      const first = (await task.receiveUpdate())?.payload;
      await task.sendUpdate(first, "working");
      await resumed;
      return [first, (await task.receiveUpdate())?.payload].join();
    }
    case "pause":
      return resumed.then(() => "done");
    case "delegate": {
      const subtask = await agent.openTask(request.senderAddress, "1");
      await subtask.waitForResult();
      await subtask.cancel();
      return "done";
    }
    case "retry":
      await task.write(`attempt ${request.attempt}`);
      retryEarlyAttempt(request);
      return "done";
    case "approve": {
      const answers = (request.checkpoint ?? []) as unknown[];
      if (request.checkpoint) answers.push((await task.receiveUpdate())?.payload);
      if (answers.length === 2) return answers.join();
      await task.write("output");
      await task.suspend(["first", "second"][answers.length], answers);
      return "ignored";
    }
    case "parent": {
      const child = await agent.openTask(request.headers.to!, "block", { parent: task.id });
      return task.suspend(child.id, "");
    }
    case "block":
      await Promise.all([once(task.signal, "abort"), task.sendUpdate("started", "working")]);
      return printRecord("interrupted", true);
    default:
      throw new Error("requested failure");
  }
}

function retryEarlyAttempt({ attempt, headers }: Message): void {
  if (attempt < 3) throw new RetryLaterError(Number(headers["delay-ms"] ?? 0));
}

async function writeTokens(task: Task, { rate, count }: Tokens): Promise<string> {
  const startMs = Date.now();
  for (let index = 0; index < count; index++) {
    const dueMs = startMs + (1000 * index) / rate;
    if (dueMs > Date.now()) await sleep(dueMs - Date.now());
    await task.write(`${dueMs / 1000},`);
  }
  return "done";
}

function decodePayload({ text, json, base64 }: Payload): unknown {
  return base64 === undefined ? (text ?? json) : Buffer.from(base64, "base64");
}

function encodePayload({ payload }: Message): Payload {
  if (payload instanceof Uint8Array) return { base64: Buffer.from(payload).toString("base64") };
  return typeof payload === "string" ? { text: payload } : { json: payload };
}

function describeEntry(update?: Message): unknown {
  const text = update?.payload as string;
  return [update?.index, update?.attempt, text.length < 10_000 ? text : text.length];
}

/** Throws `error`, unless the next read continues after it. */
function describeReadError(error: Error): string {
  if (error instanceof TaskRestartedError) return "restart";
  if (error instanceof ApiError && error.code === "not_found") return "gap";
  throw error;
}

function describeError(error: Error): object {
  if (error instanceof DeliveryError || error instanceof TaskError) {
    return { reason: error.reason, may_have_been_processed: error.mayHaveBeenProcessed };
  }
  if (error instanceof UnconfirmedError) return { may_have_been_applied: error.mayHaveBeenApplied };
  return error instanceof ApiError ? { code: error.code } : { error: error.message };
}

function printRecord(kind: string, value: unknown): void {
  const describeNumber = (_: string, field: unknown) =>
    typeof field === "bigint" || field instanceof ExactNumber ? String(field) : field;
  console.log(JSON.stringify([kind, value], describeNumber));
}
