//! `resolve_agent` against mock cosigners, while the home hub is down.

use std::collections::VecDeque;
use std::time::SystemTime;

use zoweave_protocol::federation::{FederationFile, HubDescriptor};
use zoweave_protocol::wire::lookup::{Answer, AnswerStatus, LookupFrame};
use zoweave_protocol::{Federation, Frame, Instant, Settings, SigningKey};
use zoweave_runtime::driver::{Driver, DriverOptions};
use zoweave_runtime::network::bind_listener;
use zoweave_runtime::unauthenticated::{ResolvedStatus, UnauthenticatedError, resolve_agent};
use zoweave_runtime::{Input, Io, Machine};

use crate::disk_store::create_empty_store;

/// Answers with `statuses` and then with `Unreachable`.
struct MockHub {
    statuses: VecDeque<AnswerStatus>,
}

impl Machine for MockHub {
    type Config = VecDeque<AnswerStatus>;
    type Command = ();
    type Reply = ();

    fn start(statuses: Self::Config, _io: &mut Io<()>) -> Self {
        Self { statuses }
    }

    fn handle_input(&mut self, io: &mut Io<()>, input: Input<()>) {
        if let Input::Frame { link, frame: Frame::Lookup(LookupFrame::Query(queries)) } = input {
            let status = self.statuses.pop_front().unwrap_or(AnswerStatus::Unreachable);
            io.send(link, LookupFrame::Answer(vec![Answer::from_status(queries[0].tag, status)]));
        }
    }

    fn flush(&mut self, _io: &mut Io<()>) {}

    fn next_timeout(&self) -> Option<Instant> {
        None
    }

    fn is_stopped(&self) -> bool {
        false
    }
}

async fn resolve_at_cosigners(
    cosigner_statuses: [Vec<AnswerStatus>; 2],
) -> Result<ResolvedStatus, UnauthenticatedError> {
    let (mut hubs, mut directories) = (Vec::new(), Vec::new());
    for (index, statuses) in (0..).zip([vec![]].into_iter().chain(cosigner_statuses)) {
        let (key, directory) = (SigningKey::from_seed([index; 32]), create_empty_store());
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        hubs.push(HubDescriptor {
            name: format!("hub{index}"),
            id: key.public_key().into(),
            operator: format!("operator{index}"),
            address: listener.local_addr().unwrap().to_string(),
            location: Default::default(),
        });
        let mut options = DriverOptions::new(directory.path().into());
        options.server = Some((key, listener));
        let driver = Driver::<MockHub>::start(statuses.into(), options).await.unwrap();
        tokio::spawn(driver.run(std::future::pending()));
        directories.push(directory);
    }
    // A different key makes each handshake with the home hub fail.
    hubs[0].id = SigningKey::from_seed([8; 32]).public_key().into();
    let (home, maintainer_key) = (hubs[0].id, SigningKey::from_seed([9; 32]));
    let file = FederationFile::create_signed(hubs, &maintainer_key, SystemTime::now().into());
    let agent = format!("E{}", "A".repeat(43)).parse().unwrap();
    let federation = Federation::new(file).unwrap();
    Ok(resolve_agent(&federation, &Settings::default(), agent, home).await?.status)
}

#[tokio::test]
async fn answer_of_a_primary_that_then_steps_down_is_reported() {
    let result = resolve_at_cosigners([vec![], vec![AnswerStatus::Withheld]]).await;
    assert_eq!(result, Ok(ResolvedStatus::Withheld));
}

#[tokio::test]
async fn group_without_a_primary_is_reported_as_unreachable() {
    let result = resolve_at_cosigners([vec![], vec![]]).await;
    assert!(matches!(result, Err(UnauthenticatedError::Unreachable(_))), "{result:?}");
}
