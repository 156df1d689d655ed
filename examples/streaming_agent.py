"""Streams a Pydantic AI agent's answer to each task. Its model is a fake, so it needs no API key.

Usage: streaming_agent.py serves, and prints its address. streaming_agent.py ADDRESS PROMPT asks.
"""

import asyncio
import sys
from collections.abc import AsyncIterator

from pydantic_ai import Agent
from pydantic_ai.messages import ModelMessage, ToolReturnPart, UserPromptPart
from pydantic_ai.models.function import AgentInfo, DeltaToolCall, DeltaToolCalls, FunctionModel
from pydantic_core import to_json

import zoweave


async def generate_tokens(
    messages: list[ModelMessage], _: AgentInfo
) -> AsyncIterator[str | DeltaToolCalls]:
    """Calls the tool for the prompt, and then answers at 20 tokens a second."""
    part = messages[-1].parts[-1]
    if isinstance(part, UserPromptPart):
        yield {0: DeltaToolCall("count_words", to_json({"text": part.content}).decode())}
    elif isinstance(part, ToolReturnPart):
        for word in f"I have counted your prompt, and it has {part.content} words.".split():
            await asyncio.sleep(0.05)
            yield f"{word} "


# Replace the model with a real one, by its name.
assistant = Agent(FunctionModel(stream_function=generate_tokens))


@assistant.tool_plain
def count_words(text: str) -> int:
    return len(text.split())


async def answer_prompt(request: zoweave.Message, task: zoweave.AsyncTask) -> object:
    async with assistant.run_stream(request.payload) as run:
        # write merges the tokens itself.
        async for token in run.stream_text(delta=True, debounce_by=None):
            await task.write(token)
        return {"message_count": len(run.all_messages())}


async def main(arguments: list[str]) -> None:
    async with zoweave.AsyncClient() as client:
        if not arguments:
            agent = await client.open_agent("assistant")
            print(agent.address, flush=True)
            return await agent.serve(on_task=answer_prompt, concurrency=100).wait_closed()
        address, prompt = arguments
        agent = await client.open_agent("user")
        async for update in await agent.open_task(address, prompt):
            if update.task_state:
                print(f"\n{update.task_state}: {update.payload}")
            else:
                print(update.payload, end="", flush=True)


asyncio.run(main(sys.argv[1:]))
