//! Shows the checker the replicas of a node as that one node, and follows their register.
//!
//! The history has no fault of a single replica. Each new term is a crash and a start of the node,
//! with an intact disk, so the checker excuses no loss and no recovery.

use std::collections::BTreeMap;

use zoweave_protocol::Frame;
use zoweave_protocol::register::Register;
use zoweave_protocol::wire::RegisterFrame;

use crate::network::Path;
use crate::{Host, Observation};

#[derive(Default)]
pub(crate) struct ReplicaMonitor {
    /// By replica, the index of its node's first replica, under which the history knows them all.
    pub owners: BTreeMap<usize, usize>,
    /// By node, the latest value that a hub has confirmed.
    confirmed: BTreeMap<usize, Register>,
    /// By node, every value that a replica has requested.
    requested: BTreeMap<usize, Vec<Register>>,
}

impl ReplicaMonitor {
    pub fn get_owner(&self, node: usize) -> usize {
        self.owners.get(&node).copied().unwrap_or(node)
    }

    /// Lists the values that the register of `node` may have now, or may get from a request in transit.
    pub fn list_possible_registers(
        &self,
        node: usize,
    ) -> impl DoubleEndedIterator<Item = &Register> {
        let confirmed = self.confirmed.get(&node);
        let revision = confirmed.map(|register| register.revision);
        let requested = self.requested.get(&node).into_iter().flatten();
        requested.filter(move |register| Some(register.revision) > revision).chain(confirmed)
    }

    pub fn inspect_frame(&mut self, path: Path, frame: &Frame) {
        let Frame::Register(frame) = frame else { return };
        match (path.sender, path.receiver, frame) {
            (Host::Node(node), _, RegisterFrame::Request { change: Some(change), .. }) => self
                .requested
                .entry(self.get_owner(node))
                .or_default()
                .push(change.0.register.clone()),
            (
                _,
                Host::Node(node),
                RegisterFrame::Changed(register)
                | RegisterFrame::Reply { register: Some(register), .. },
            ) => {
                let known = self.confirmed.entry(self.get_owner(node)).or_insert(*register.clone());
                if register.revision > known.revision {
                    *known = *register.clone();
                }
            }
            _ => {}
        }
    }

    /// Returns `observation` as one about the whole node, or `None` if it is a fault of one replica.
    pub fn merge_replicas(&self, mut observation: Observation) -> Option<Observation> {
        match &mut observation {
            Observation::Started { host: Host::Node(node) }
            | Observation::Stopped { host: Host::Node(node), .. }
            | Observation::Paused { host: Host::Node(node) }
            | Observation::Resumed { host: Host::Node(node) }
            | Observation::Restored { host: Host::Node(node), .. }
                if self.owners.contains_key(node) =>
            {
                return None;
            }
            Observation::Alert { host: Host::Node(node), .. }
            | Observation::NoticeSent { receiver: Host::Node(node), .. }
            | Observation::CopyAccepted { host: Host::Node(node), .. }
            | Observation::Attached { node, .. }
            | Observation::MessageTransmitted { node, .. } => *node = self.get_owner(*node),
            _ => {}
        }
        Some(observation)
    }
}
