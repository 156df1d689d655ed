//! Moves the register to the group of the node's default hub, and finds it there.
//!
//! 1. The active replica seals the register, once the set has the new hub's invitation. The old group
//!    then accepts no change, so the sealed value is final.
//! 2. Any replica that reads the seal imports that value into the new group. All import the same, so
//!    a crash at any point leaves one register and loses no member.
//! 3. Each replica stores where it has last seen the register, and tells the others. That is only a
//!    hint, since nobody acts on a sealed or an outdated value.

use zoweave_protocol::register::{Register, RegisterLocation};
use zoweave_protocol::{HubId, Invitation};
use zoweave_runtime::Io;

use super::{Replica, Role};
use crate::Reply;
use crate::identity::keys::Secrets;

impl Replica {
    /// `register` is a later value than the client had, from the group that it uses now.
    pub(super) fn track_register(&mut self, register: &Register) {
        let invitation = self.client.invitation().clone();
        if register.next_hub.is_some() {
            if self.get_known_location_revision() <= register.revision {
                self.seal = Some(register.clone());
            } else {
                // The group has yet to import a later value, or has lost it.
                self.is_register_lost = true;
            }
        } else if (register.term, register.revision) >= self.latest_known
            && self
                .location
                .as_ref()
                .is_none_or(|known| known.invitation != invitation || self.seal.is_some())
        {
            self.adopt_location(RegisterLocation { revision: register.revision, invitation });
        }
    }

    /// Ignores a location that is not later than the known one.
    pub(super) fn adopt_location(&mut self, location: RegisterLocation) {
        if location.revision <= self.get_known_location_revision() {
            return;
        }
        if let Err(error) = self.config.secrets.store_register_location(&location) {
            tracing::warn!(%error, "cannot store the location of the register");
        }
        (self.location, self.seal) = (Some(location), None);
    }

    /// Points the client at the register's group, and imports a sealed value. `may_read_files` permits
    /// repeating a search for an invitation.
    pub(super) fn follow_register(&mut self, io: &mut Io<Reply>, may_read_files: bool) {
        let location_hub = self.location.as_ref().map(|location| location.invitation.hub);
        let Some(hub) = self.seal.as_ref().and_then(|seal| seal.next_hub).or(location_hub) else {
            return;
        };
        let invitation = if self.client.federation().is_removed(hub) {
            // That group may have changed the imported value.
            if let Some(Register { revision, .. }) = self.seal.take()
                && let Some(invitation) = self.find_invitation(hub)
            {
                self.adopt_location(RegisterLocation { revision: revision + 1, invitation });
            }
            may_read_files.then(|| self.select_substitute_invitation()).flatten()
        } else if hub != self.client.invitation().hub {
            let is_new_hub = self.sought_hub.replace(hub) != Some(hub);
            (is_new_hub || may_read_files).then(|| self.find_invitation(hub)).flatten()
        } else {
            None
        };
        if let Some(invitation) = invitation.filter(|new| new.hub != self.client.invitation().hub) {
            let name = self.client.federation().format_hub_name(invitation.hub);
            tracing::info!(hub = name, "the register continues in another group");
            self.client.set_invitation(io, invitation);
            self.client.load_tickets(&io.store);
            (self.has_read_register, self.is_register_lost) = (false, false);
        }
        if let Some(seal) = &self.seal
            && seal.next_hub == Some(self.client.invitation().hub)
            && self.is_register_lost
            && !self.client.has_request()
            && self.retry_time <= io.now.monotonic
        {
            self.client.compare_and_set(seal.build_import(self.client.register()));
        }
    }

    /// Prefers the newest invitation of this replica's files to the one in the location.
    fn find_invitation(&self, hub: HubId) -> Option<Invitation> {
        let located = self.location.iter().map(|location| &location.invitation);
        let secrets = Secrets::load(&self.node_config);
        located.chain(secrets.invitations()).rfind(|invitation| invitation.hub == hub).cloned()
    }

    fn get_known_location_revision(&self) -> u64 {
        let sealed = self.seal.as_ref().map(|seal| seal.revision);
        sealed.max(self.location.as_ref().map(|location| location.revision)).unwrap_or(0)
    }

    /// A removed group cannot seal the register, so it counts as lost. The active replica rewrites it
    /// at its default hub. Without one, an operator can promote a replica at a fallback hub.
    fn select_substitute_invitation(&self) -> Option<Invitation> {
        let (federation, secrets) = (self.client.federation(), Secrets::load(&self.node_config));
        let default_hub = secrets.default_hub();
        match self.role {
            _ if federation.get_hub(default_hub).is_some() => self.find_invitation(default_hub),
            Role::Active(_) => None,
            _ => {
                secrets.list_fallback_invitations(federation, default_hub).ok()?.into_iter().next()
            }
        }
    }
}
