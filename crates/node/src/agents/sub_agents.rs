//! Creates sub-agents. Their names are new, so they do not wait for discovery.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::{Digest, Name, Timestamp, parallel};
use zoweave_runtime::scheduling::{Cost, Job, Waiters};
use zoweave_runtime::{RequestId, Store, Table};

use super::requests::Condition;
use super::{AgentCommands, Services};
use crate::command::SubAgentQuota;
use crate::identity::keys::{Lifetime, NewAgent, SubAgentLog};
use crate::table_ids;

/// Includes the retired ones that await their removal. Each takes about 3 KiB of memory.
const MAX_SUB_AGENT_COUNT: usize = 200_000;
/// How long a request waits at least for its parent's attach, however short its own wait is.
const MIN_CREATION_TIMEOUT: Duration = Duration::from_secs(10);
const CREATION: Job = Job("sub-agent creation");
/// How many sub-agents each token with a quota has created. Hubs keep their logs, so it never falls.
const CREATED_COUNTS: Table<Digest, usize> = Table::new(table_ids::SUB_AGENT_COUNTS);

pub(super) type SubAgentCreations = Waiters<(), SubAgentCreation>;

pub(super) struct SubAgentCreation {
    pub parent: Name,
    pub names: Vec<Name>,
    pub expires_at: Timestamp,
    pub quota: Option<SubAgentQuota>,
    pub wait: Duration,
    pub created_count: usize,
}

impl AgentCommands {
    pub(super) fn request_sub_agents(
        &mut self,
        services: &Services,
        request: RequestId,
        creation: SubAgentCreation,
    ) {
        let deadline = services.context.io.now.monotonic + creation.wait.max(MIN_CREATION_TIMEOUT);
        self.sub_agent_creations.insert(request, Vec::new(), deadline, creation);
    }

    pub(super) fn create_sub_agents(&mut self, services: &mut Services) {
        let (creations, now) = (&mut self.sub_agent_creations, services.context.io.now.monotonic);
        while let Some((request, SubAgentCreation { parent, .. })) = creations.pop_due(now) {
            let message = format!("agent {parent:?} is not attached, so it cannot delegate");
            services.reply(request, ApiError::new(ErrorCode::Unavailable, message));
        }
        for request in Vec::from_iter(creations.iter().map(|(request, _)| request)) {
            if services.context.io.budget.is_exhausted(CREATION) {
                services.context.io.budget.try_charge(CREATION, Cost::of_rows(1));
                return;
            }
            let creation = creations.get_mut(request).expect("the request was just listed");
            let result = creation.create_batch(services);
            match result {
                Err(ApiError { code: ErrorCode::Unavailable, .. }) => continue,
                Ok(()) if creation.created_count < creation.names.len() => continue,
                _ => {}
            }
            let SubAgentCreation { names, wait, .. } =
                creations.remove(request).expect("the request was just listed");
            if let Err(error) = result {
                services.reply(request, error);
                continue;
            }
            let find_agent =
                |name: &Name| Ok((services.identity.require_agent(name)?.id(), Condition::Created));
            let conditions = names.iter().map(find_agent).collect();
            self.requests.wait_for_agents(services, request, conditions, wait);
        }
    }
}

impl SubAgentCreation {
    fn create_batch(&mut self, services: &mut Services) -> Result<(), ApiError> {
        let remaining_names = &self.names[self.created_count..];
        if let Some(quota) = self.quota {
            quota.check_creation(&services.context.io.store, remaining_names.len())?;
        }
        if services.context.io.store.is_disk_full() {
            return Err(ApiError::new(ErrorCode::Backpressure, "the node's disk is full"));
        }
        if services.identity.keys.lifetimes().len() + remaining_names.len() > MAX_SUB_AGENT_COUNT {
            let message =
                format!("the node would exceed its limit of {MAX_SUB_AGENT_COUNT} sub-agents");
            return Err(ApiError::new(ErrorCode::Backpressure, message));
        }
        let issuer = services.prepare_issuer(&self.parent)?;
        let Services { context, identity, .. } = services;
        let (secret, expires_at) = (issuer.derive_sub_agent_secret(), self.expires_at);
        let names: Vec<_> = (remaining_names.iter())
            .take_while(|_| context.io.budget.try_charge(CREATION, Cost::of_signatures(4)))
            .inspect(|_| self.created_count += 1)
            .filter(|name| identity.find_agent(name).is_none())
            .collect();
        if let Some(quota) = self.quota {
            quota.record_creation(&mut context.io.store, names.len());
        }
        let signed = parallel::map(&names, |name| {
            let log = SubAgentLog::sign(&secret, name, issuer.state.home_hub);
            let chain = issuer.sign_chain(log.inception.agent(), expires_at)?;
            Ok::<(_, DelegationChain), ApiError>((log, chain))
        });
        for (name, signed) in names.into_iter().cloned().zip(signed) {
            let (log, chain) = signed?;
            let (inception, parent) = (log.inception.clone(), issuer.state.agent);
            let lifetime =
                Lifetime { parent, expires_at: chain.compute_expiry(), is_closing: false };
            identity.keys.register_sub_agent(&mut context.io.store, log, lifetime);
            identity.keys.set_chain(context, inception.agent(), Some(chain));
            identity.add_agent(
                context,
                NewAgent { name, secret: &secret, inception, recovery_cause: None },
            );
        }
        Ok(())
    }
}

impl SubAgentQuota {
    fn check_creation(self, store: &Store, count: usize) -> Result<(), ApiError> {
        let (created_count, max_count) = (self.read_created_count(store), self.max_count as usize);
        if created_count + count <= max_count {
            return Ok(());
        }
        let problem = match max_count {
            0 => "the token may not create sub-agents".to_owned(),
            _ => format!(
                "the token has created {created_count} of at most {max_count} sub-agents, so it cannot create {count} more"
            ),
        };
        let remedy = "zoweave node token DIR --create NAME --agent AGENT --max-sub-agents COUNT";
        let message =
            format!("{problem}; the node's operator creates one that can with `{remedy}`");
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    fn record_creation(self, store: &mut Store, count: usize) {
        store.put(&CREATED_COUNTS, &self.token_digest, &(self.read_created_count(store) + count));
    }

    fn read_created_count(self, store: &Store) -> usize {
        store.get(&CREATED_COUNTS, &self.token_digest).unwrap_or(0)
    }
}
