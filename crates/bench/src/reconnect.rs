//! 8,000 independent clients, each with one agent, reconnect to a restarted hub at the same instant.
//! Unlike the links of one node, they do not take turns.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use zoweave_protocol::key_log::RotationSecret;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{KeyProof, Login, ProcessKey, Verdict};
use zoweave_protocol::{Digest, Frame, HubEntry, Invitation, SigningKey};
use zoweave_runtime::network::ClientLink;

use crate::federation::{Fixture, build_first_login, receive_frame};
use crate::process::read_cpu_seconds;
use crate::results::Results;
use crate::roofline::Primitives;

const CLIENT_COUNT: u32 = 8_000;

#[derive(Clone)]
struct Client {
    invitation: Invitation,
    process_seed: [u8; 32],
    key: SigningKey,
    login: Login,
}

pub async fn measure_reconnect(binary: &Path, results: &mut Results) -> Result<()> {
    let costs = &Primitives::measure(binary, results).await?;
    let mut fixture = Fixture::start(binary, 0).await?;
    let invitation = fixture.local.hubs[0].directory.create_invitation()?;
    let mut clients: Vec<_> = (0..CLIENT_COUNT).map(|_| Client::new(&invitation)).collect();
    let mut links = attach_clients(fixture.hub(), &clients).await?;
    clients.iter_mut().for_each(|client| client.login.events.clear());

    let core = rustix::thread::sched_getcpu().to_string();
    for (cores, launcher, roofline_ms) in [
        ("all cores", &[][..], costs.estimate_reconnect_ms(CLIENT_COUNT)),
        ("one core", &["taskset", "-c", &core], costs.estimate_accept_cpu_ms(CLIENT_COUNT)),
    ] {
        let hub = &mut fixture.local.hubs[0];
        hub.process.kill().await?;
        drop(links);
        let start = Instant::now();
        hub.process.start_with_launcher(launcher)?;
        while tokio::net::TcpStream::connect(&fixture.hub().address).await.is_err() {
            fixture.local.check_processes()?;
        }
        links = attach_clients(fixture.hub(), &clients).await?;
        let name = format!("{CLIENT_COUNT} clients reconnect to a hub on {cores}");
        results.add_comparison(
            &format!("{name}: ms until all are attached"),
            start.elapsed().as_secs_f64() * 1000.0,
            "roofline",
            roofline_ms,
        );
        let cpu_seconds = read_cpu_seconds(&[fixture.get_hub_process_id()?]);
        results.add_sample(&format!("{name}: the hub's CPU seconds"), cpu_seconds);
    }
    Ok(())
}

async fn attach_clients(hub: &HubEntry, clients: &[Client]) -> Result<Vec<ClientLink>> {
    let tasks = clients.iter().map(|client| tokio::spawn(client.clone().attach(hub.clone())));
    try_join_all(tasks).await?.into_iter().collect()
}

impl Client {
    fn new(invitation: &Invitation) -> Self {
        let secret = RotationSecret::from_bytes(rand::random());
        Self {
            invitation: invitation.clone(),
            process_seed: rand::random(),
            key: secret.derive_keys("0", 0).signing_key,
            login: build_first_login(&secret, 0, invitation.hub, Digest::MIN),
        }
    }

    async fn attach(self, hub: HubEntry) -> Result<ClientLink> {
        let Self { invitation, process_seed, key, login } = self;
        let mut link = ClientLink::connect(&hub.address, hub.id.public_key(), None).await?;
        let proof = KeyProof::new(&key, link.binding(), login.agent, login.tip);
        let process = ProcessKey::from_seed(process_seed).sign_binding(link.binding());
        link.send(SessionFrame::Join { invitation, process, capabilities: Default::default() });
        link.send(SessionFrame::Login(vec![Login { proof, ..login }]));
        loop {
            if let Frame::Session(SessionFrame::LoginReplies(replies)) =
                receive_frame(&mut link).await?
            {
                let verdict = &replies[0].verdict;
                ensure!(matches!(verdict, Verdict::Attached { .. }), "login failed: {verdict:?}");
                return Ok(link);
            }
        }
    }
}
