//! A two-hub federation for the benchmarks that speak the wire protocol themselves.

use std::path::Path;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;
use zoweave::local::{LocalFederation, Topology, WAIT_TIMEOUT};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{Intent, KeyProof, Login, ProcessKey};
use zoweave_protocol::{Digest, Frame, HubEntry, HubId, Registration, RotationSecret};
use zoweave_runtime::network::ClientLink;

const CONCURRENT_DIAL_COUNT: usize = 32;

pub struct Fixture {
    pub local: LocalFederation,
    _directory: TempDir,
}

impl Fixture {
    pub async fn start(binary: &Path, node_count: usize) -> Result<Self> {
        let directory = TempDir::new()?;
        let mut local =
            LocalFederation::open(binary, directory.path(), Topology { hub_count: 2, node_count })?;
        local.start().await?;
        Ok(Self { local, _directory: directory })
    }

    /// The hub under test.
    pub fn hub(&self) -> &HubEntry {
        &self.local.federation.hubs()[0]
    }

    pub fn get_hub_process_id(&self) -> Result<u32> {
        self.local.hubs[0].process.id().context("the hub has exited")
    }

    /// Opens links that the hub has admitted as those of separate nodes.
    pub async fn open_links(&self, link_count: usize) -> Result<Vec<ClientLink>> {
        let invitation = self.local.hubs[0].directory.create_invitation()?;
        let open_link = async |invitation| {
            let mut link =
                ClientLink::connect(&self.hub().address, self.hub().id.public_key(), None).await?;
            link.send(SessionFrame::Join {
                invitation,
                process: ProcessKey::from_seed(rand::random()).sign_binding(link.binding()),
                capabilities: Default::default(),
            });
            while receive_frame(&mut link).await? != SessionFrame::Joined.into() {}
            Ok(link)
        };
        stream::repeat(invitation)
            .take(link_count)
            .map(open_link)
            .buffer_unordered(CONCURRENT_DIAL_COUNT)
            .try_collect()
            .await
    }
}

/// Builds the login that creates the agent whose name is `number`.
pub fn build_first_login(
    secret: &RotationSecret,
    number: u64,
    hub: HubId,
    link_binding: Digest,
) -> Login {
    let name = &number.to_string();
    let inception = secret.build_inception(name, hub);
    let (agent, tip) = (inception.agent(), inception.tip());
    let encrypted_name = secret.encrypt_name(agent, name);
    let registration =
        Registration { sequence_number: 0, owner_tag: secret.derive_owner_tag(), encrypted_name };
    let intent = Intent::Attach {
        state: Default::default(),
        entry: Some(Box::default()),
        registration,
        first_receipt: 0,
        notice: None,
        owner_proof: None,
    };
    let proof = KeyProof::new(&secret.derive_keys(name, 0).signing_key, link_binding, agent, tip);
    Login { number, agent, tip, intent, events: vec![inception], proof }
}

pub async fn receive_frame(link: &mut ClientLink) -> Result<Frame> {
    Ok(tokio::time::timeout(WAIT_TIMEOUT, link.receive())
        .await
        .context("the hub sent no frame")??)
}
