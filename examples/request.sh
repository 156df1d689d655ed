#!/usr/bin/env bash
# Sends a request and prints the reply's payload. Usage: request.sh ADDRESS TEXT
set -euo pipefail
(($# == 2)) || { echo "usage: $0 ADDRESS TEXT" >&2; exit 2; }

# Prints the response, or an error response to stderr. Usage: post_json PATH < BODY
post_json() {
  local body
  body=$(curl --silent --show-error --fail-with-body --noproxy '*' --oauth2-bearer "$ZOWEAVE_TOKEN" \
    --data-binary @- "$ZOWEAVE_URL$1") || { echo "$body" >&2; return 1; }
  echo "$body"
}

# Unique to this run. It names both the consumer and the queue for the reply.
run_id=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')

post_json /v1/agents <<<'{"name": "shell"}' >/dev/null
jq -n --arg to "$1" --arg text "$2" --arg run_id "$run_id" '{$to, payload: {$text}, reply_queue: $run_id}' |
  post_json /v1/agents/shell/messages >/dev/null

response=$(jq -n --arg run_id "$run_id" '{consumer: $run_id, queue: $run_id, wait_ms: 60000}' | post_json /v1/inbox)
jq --exit-status '.messages[0].payload' <<<"$response"
jq --arg run_id "$run_id" '{consumer: $run_id, messages}' <<<"$response" |
  post_json /v1/inbox/acknowledge >/dev/null
