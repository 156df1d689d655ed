//! Bounds the memory that all unauthenticated clients, or all links of one invitation, take together.

use zoweave_protocol::InvitationId;
use zoweave_protocol::collections::HashMap;

use super::error::ConnectionError;
use super::{Link, Network};
use crate::LinkId;

/// The incomplete, unhandled and unsent frames of all links of one invitation: 256 KiB for each of
/// 8,000 links.
pub(crate) const MAX_INVITATION_BUFFER_BYTES: usize = 2 << 30;
/// The incomplete, unhandled and unsent frames of all unauthenticated links together.
const MAX_UNAUTHENTICATED_BUFFER_BYTES: usize = 128 << 20;

impl Network {
    /// Drops links until no invitation buffers over `limit` bytes. It is called periodically, so
    /// that a frame costs no accounting.
    pub fn limit_invitation_buffers(&mut self, limit: usize) {
        let mut links_by_invitation = HashMap::<InvitationId, Vec<LinkId>>::default();
        for (&link, entry) in &self.links {
            if let Link { invitation: Some(invitation), is_closed: false, .. } = *entry {
                links_by_invitation.entry(invitation).or_default().push(link);
            }
        }
        for (invitation, links) in links_by_invitation {
            for link in self.select_excess_links(links.into_iter(), limit) {
                self.abort(link, &ConnectionError::InvitationBuffersFull { invitation, limit });
            }
        }
    }

    pub(super) fn limit_unauthenticated_buffers(&mut self) {
        let limit = MAX_UNAUTHENTICATED_BUFFER_BYTES;
        for link in self.select_excess_links(self.unauthenticated_links.iter().copied(), limit) {
            self.evict_link(link, &ConnectionError::UnauthenticatedBuffersFull { limit });
        }
        self.events
            .retain_throttled(|link| self.links.get(&link).is_some_and(|entry| !entry.is_closed));
    }

    /// Returns those of `links` without which the rest buffer at most `limit` bytes. It selects the
    /// largest, so that small requests are still served.
    fn select_excess_links(
        &self,
        links: impl Iterator<Item = LinkId>,
        limit: usize,
    ) -> Vec<LinkId> {
        let sizes =
            links.map(|link| (self.links[&link].shared.lock().count_buffered_bytes(), link));
        let mut sizes: Vec<_> = sizes.filter(|(byte_count, _)| *byte_count > 0).collect();
        sizes.sort_unstable();
        let mut total_bytes = 0;
        let excess = sizes.into_iter().skip_while(|(byte_count, _)| {
            total_bytes += byte_count;
            total_bytes <= limit
        });
        excess.map(|(_, link)| link).collect()
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::SigningKey;
    use zoweave_protocol::wire::LinkError;

    use super::*;
    use crate::Input;
    use crate::network::{LinkListener, bind_listener};

    /// Accepts one link per element, and queues a frame of that many bytes that is never sent.
    async fn accept_stalled_links(
        links: impl IntoIterator<Item = (Option<InvitationId>, usize)>,
    ) -> (Network, Vec<tokio::net::TcpStream>) {
        let socket = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap();
        let mut listener = LinkListener::new(socket, &SigningKey::from_seed([1; 32])).unwrap();
        let (mut network, mut clients) =
            (Network::new(None, crate::descriptors::DescriptorBudget::for_node()), Vec::new());
        for (link, (invitation, byte_count)) in (0..).map(LinkId).zip(links) {
            clients.push(tokio::net::TcpStream::connect(address).await.unwrap());
            listener.wait_for_connection().await;
            network.accept(link, listener.try_accept().unwrap());
            if invitation.is_some() {
                network.mark_authenticated(link, invitation);
            }
            network
                .send(link, LinkError::from_invalid_value("text", "x".repeat(byte_count)).into());
        }
        (network, clients)
    }

    /// Returns the only link that was closed for its buffers.
    fn take_evicted_link(network: &mut Network) -> LinkId {
        let mut inputs = Vec::<Input<()>>::new();
        network.take_inputs(&mut inputs);
        let [Input::LinkClosed { link, reason, .. }] = &inputs[..] else { panic!("{inputs:?}") };
        assert!(reason.contains("buffer"), "{link}: {reason}");
        *link
    }

    #[tokio::test]
    async fn unauthenticated_links_share_one_buffer_limit() {
        const FRAME_BYTES: usize = 15 << 20;
        let large_frame_count = MAX_UNAUTHENTICATED_BUFFER_BYTES / FRAME_BYTES + 1;
        let sizes = std::iter::once(1).chain(std::iter::repeat_n(FRAME_BYTES, large_frame_count));
        let (mut network, _clients) = accept_stalled_links(sizes.map(|size| (None, size))).await;

        assert_ne!(take_evicted_link(&mut network), LinkId(0));
    }

    #[tokio::test]
    async fn links_of_one_invitation_share_a_buffer_limit() {
        let [flooder, other] = [InvitationId::MIN, InvitationId::MAX].map(Some);
        let links = [(other, 9_000), (flooder, 7_000), (flooder, 4_000), (flooder, 1)];
        let (mut network, _clients) = accept_stalled_links(links).await;

        network.limit_invitation_buffers(10_000);

        assert_eq!(take_evicted_link(&mut network), LinkId(1));
    }
}
