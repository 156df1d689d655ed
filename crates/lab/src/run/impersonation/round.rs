//! Plays a dishonest home hub that asks its cosigners to sign the tips of a stolen backup.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use zoweave_protocol::notice::{MerkleTree, RoundHeader, RoundSignature};
use zoweave_protocol::wire::group::{
    AgentUpdate, GroupBody, GroupFrame, GroupReply, GroupRequest, Proposal,
};
use zoweave_protocol::{Frame, HubId};
use zoweave_runtime::network::ClientLink;

use super::StolenIdentity;
use crate::history::StaleRound;
use crate::run::Context;

/// A cosigner can improve its signature several times, so replies are collected for a fixed time.
const REPLY_WINDOW: Duration = Duration::from_secs(2);

/// Dials `server` with the key of the hub `client`.
pub(super) async fn connect_as_hub(
    context: &Context,
    client: HubId,
    server: HubId,
) -> Option<ClientLink> {
    let keys = &context.cluster.keys;
    let client_key = keys.derive_hub_key(keys.find_hub(client)?);
    ClientLink::connect(
        &keys.federation.get_hub(server)?.address,
        server.public_key(),
        Some(client_key),
    )
    .await
    .ok()
}

/// All `identities` have the same home hub.
pub(super) async fn propose_stale_tips(context: &Context, identities: &[Arc<StolenIdentity>]) {
    let federation = &context.cluster.keys.federation;
    let home = identities[0].notice.home();
    let Some(group) = federation.get_group(home) else { return };
    let entries: Vec<_> =
        identities.iter().map(|identity| (identity.notice.agent, identity.notice.tip)).collect();
    let updates = entries.iter().map(|&(agent, tip)| AgentUpdate::new(agent, tip)).collect();
    let (federation_version, issued_at) = (federation.version(), SystemTime::now().into());
    let header = RoundHeader {
        home,
        federation_version,
        issued_at,
        root: MerkleTree::new(entries.into()).root(),
    };
    let proposal = Proposal::new(issued_at, updates);
    let body = GroupRequest::Propose(proposal).into();
    let frame = GroupFrame { home, federation_version, request_id: rand::random(), body };

    let asked = context.recorder.now();
    let requests = group
        .cosigners
        .iter()
        .map(|&cosigner| collect_signatures(context, cosigner, &header, frame.clone()));
    let signatures_by_cosigner = join_all(requests).await;
    for (index, identity) in (0..=u8::MAX).zip(identities) {
        let signers = (signatures_by_cosigner.iter())
            .filter(|signatures| signatures.iter().any(|signature| signature.covers(index)));
        context.recorder.append(StaleRound {
            time: context.recorder.now(),
            agent: identity.agent,
            asked,
            tip: identity.notice.tip.into(),
            signed: signers.count() >= group.threshold(),
        });
    }
}

async fn collect_signatures(
    context: &Context,
    cosigner: HubId,
    header: &RoundHeader,
    proposal: GroupFrame,
) -> Vec<RoundSignature> {
    let mut signatures = Vec::new();
    let exchange = async {
        let Some(mut link) = connect_as_hub(context, header.home, cosigner).await else { return };
        link.send(proposal);
        while let Ok(frame) = link.receive().await {
            if let Frame::Group(GroupFrame { body: GroupBody::Reply(reply), .. }) = frame
                && let GroupReply::Cosigned { signature, .. } = reply
                && header.verify_cosignature(cosigner, &signature)
            {
                signatures.push(signature);
            }
        }
    };
    let _ = tokio::time::timeout(REPLY_WINDOW, exchange).await;
    signatures
}
