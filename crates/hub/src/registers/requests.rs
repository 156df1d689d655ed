//! Decides the reads and changes of registers, and holds their replies.

use zoweave_protocol::register::{Register, RegisterChange, RegisterRefusal};
use zoweave_protocol::wire::{LinkError, RegisterFrame};
use zoweave_protocol::{HubId, Signature, codec};
use zoweave_runtime::LinkId;

use super::{RegisterKey, Registers, derive_record_key, read_register};
use crate::Context;
use crate::event::BatchIndex;
use crate::limits::Limit;
use crate::views::{RecordKind, Views, measure_value};

/// About 1,300 registers.
const MAX_INVITATION_BYTES: u64 = 1 << 20;

pub(super) struct Request {
    pub change: Option<RegisterChange>,
    /// Set once the change has passed all other checks.
    pub probe_number: Option<u64>,
}

pub(super) struct HeldReply {
    key: RegisterKey,
    link: LinkId,
    number: u64,
    register: Option<Box<Register>>,
    refusal: Option<RegisterRefusal>,
    is_changed: bool,
}

impl Registers {
    pub(super) fn handle_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        number: u64,
        change: Option<Box<(RegisterChange, Signature)>>,
    ) {
        let replica = &mut self.links[&link];
        if number <= replica.last_request_number {
            return;
        }
        let key = replica.process.key;
        if change.as_deref().is_some_and(|(change, signature)| !change.verify(key, signature)) {
            let cause = "it is not signed by the replica that sends it";
            return context
                .reject_link(link, LinkError::from_invalid_value("register change", cause));
        }
        replica.last_request_number = number;
        replica.request =
            Some(Request { change: change.map(|signed| signed.0), probe_number: None });
        self.due_registers.insert(replica.key);
    }

    /// This hub must serve the link's group.
    pub(super) fn decide_request(
        &mut self,
        context: &mut Context,
        views: &mut Views,
        link: LinkId,
    ) {
        let Some(mut request) = self.links[&link].request.take() else { return };
        let (key, signer) = (self.links[&link].key, self.links[&link].process);
        let stored = read_register(context, views, key);
        // The replica repeats a change whose reply it has missed.
        request.change.take_if(|change| stored.as_ref() == Some(&change.register));
        let mut result = (request.change.as_ref())
            .map_or(Ok(()), |change| change.check(stored.as_ref(), signer));
        if let (Ok(()), Some(stored)) = (result, &stored) {
            let Some(probe_result) = self.poll_probes(context, link, &mut request, stored) else {
                self.links[&link].request = Some(request);
                return;
            };
            result = probe_result;
        }
        self.probe_deadlines.cancel(&link);
        let change = request.change.filter(|_| result.is_ok());
        if let Some(change) = &change {
            result = self.write_register(context, views, link, change, stored.as_ref());
        }
        let is_changed = change.is_some() && result.is_ok();
        let register = change.filter(|_| is_changed).map(|change| change.register).or(stored);
        let reply = HeldReply {
            key,
            link,
            number: self.links[&link].last_request_number,
            register: register.map(Box::new),
            refusal: result.err(),
            is_changed,
        };
        if let Some(batch) = views.require_batch(context.io.now.monotonic, key.0) {
            self.held_replies.entry(key.0).or_default().push_back((batch, reply));
        }
    }

    pub(super) fn send_held_replies(
        &mut self,
        context: &mut Context,
        home: HubId,
        batch: BatchIndex,
    ) {
        while let Some((_, reply)) = (self.held_replies.get_mut(&home))
            .and_then(|replies| replies.pop_front_if(|(awaited, _)| *awaited <= batch))
        {
            let HeldReply { key, link, number, register, refusal, is_changed } = reply;
            if let Some(register) = register.as_ref().filter(|_| is_changed) {
                for (other, _) in self.list_clients(key).filter(|(other, _)| *other != link) {
                    context.io.send_early(other, RegisterFrame::Changed(register.clone()));
                }
            }
            context.io.send_early(link, RegisterFrame::Reply { number, register, refusal });
        }
    }

    /// No limit applies to an existing register, so a full hub prevents no takeover.
    fn write_register(
        &mut self,
        context: &mut Context,
        views: &mut Views,
        link: LinkId,
        RegisterChange { kind, register, .. }: &RegisterChange,
        stored: Option<&Register>,
    ) -> Result<(), RegisterRefusal> {
        let (key @ (home, id), invitation) = (self.links[&link].key, self.links[&link].invitation);
        let (record_key, value) = (derive_record_key(id), codec::encode(register));
        let owner = views.read_record(&context.io.store, home, record_key).map(|it| it.owner);
        let mut usage = views.measure_records(home, RecordKind::Register, invitation);
        usage.add_bytes(measure_value(&value));
        if owner.is_none()
            && (usage.owner_bytes > MAX_INVITATION_BYTES
                || usage.total_bytes > context.config.quotas.group_bytes.0 / 8)
        {
            let detail =
                format!("invitation {invitation} of hub {home} may create no more registers");
            context.report_limit(Limit::GroupBytes, detail);
            return Err(RegisterRefusal::LimitExceeded);
        }
        let owner = owner.unwrap_or(invitation);
        views.write_record(context.io.now.monotonic, home, record_key, owner, value);
        if stored.is_none_or(|stored| stored.term < register.term) {
            let (term, replica) = (register.term, register.active.key);
            tracing::info!(register = %id, term, %replica, ?kind, "a replica begins a term");
            self.close_deposed_links(context, views, key);
        }
        // A change that waits for probes is now in conflict.
        self.due_registers.insert(key);
        Ok(())
    }
}
