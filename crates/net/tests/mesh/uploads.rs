use bytes::Bytes;
use tidelog_core::NodeId;
use tidelog_net::pacing::Upload;
use tidelog_net::{Channel, Event};

use crate::pair::*;

const PART_BYTES: usize = 8 << 10;

/// One end of a pair, and the other's id.
struct Side(End, NodeId);

/// A source and a reader, with either as the dialer.
async fn both_ways() -> [(Side, Side); 2] {
    let sides = async || {
        let (dialer, listener) = pair(GENEROUS, GENEROUS).await;
        (Side(dialer, LISTENER), Side(listener, DIALER))
    };
    let (first, (dialer, listener)) = (sides().await, sides().await);
    [first, (listener, dialer)]
}

fn part(tag: u8, number: u8) -> Bytes {
    [tag, number].repeat(PART_BYTES / 2).into()
}

impl Side {
    fn upload(&self, tag: u8, parts: u8) {
        let parts = (0..parts).map(|number| part(tag, number)).collect();
        self.0.mesh.upload(self.1, Upload { tag: tag.into(), is_urgent: true, parts });
    }

    /// Gives credit for these parts, and reads them.
    async fn download(&mut self, tag: u8, parts: std::ops::Range<u8>) {
        self.0.mesh.expect(self.1, parts.len() * PART_BYTES);
        for number in parts {
            assert!(next_message(&mut self.0.bulk).await == part(tag, number), "{tag}, {number}");
        }
    }

    async fn has_uploaded(&mut self, tag: u64) {
        assert_eq!(self.0.bulk.recv().await, Event::Uploaded { peer: self.1, tag });
    }

    async fn is_reconnected(&mut self) {
        let again = Event::Connected { peer: self.1, channel: Channel::Bulk };
        assert_eq!(self.0.bulk.recv().await, again);
    }
}

/// Lets the source hear a new stamp, and checks that the next it sends is a plain message.
async fn assert_no_part_follows(source: &mut Side, reader: &mut Side) {
    for _ in 0..3 {
        reader.0.mesh.send(reader.1, Channel::Control, "vote".into());
        next_message(&mut source.0.ordering).await;
        source.0.mesh.send(source.1, Channel::Bulk, "request".into());
        assert!(next_message(&mut reader.0.bulk).await == "request", "a part came");
    }
}

#[tokio::test]
async fn parts_wait_for_credit_and_other_messages_pass_them() {
    for (mut source, mut reader) in both_ways().await {
        source.upload(1, 200);
        assert_no_part_follows(&mut source, &mut reader).await;
        reader.download(1, 0..3).await;
        assert_no_part_follows(&mut source, &mut reader).await;
        assert_eq!(source.0.bulk.try_recv(), None);
        reader.download(1, 3..200).await;
        source.has_uploaded(1).await;
    }
}

#[tokio::test]
async fn an_upload_is_withdrawn_without_a_new_connection() {
    for (mut source, mut reader) in both_ways().await {
        source.upload(1, 200);
        source.upload(2, 5);
        reader.download(1, 0..3).await;
        source.0.mesh.withdraw(source.1, 1);
        reader.download(2, 0..5).await;
        source.has_uploaded(2).await;
        assert_eq!(reader.0.mesh.traffic(Channel::Bulk).connections, 1);
    }
}

#[tokio::test]
async fn a_new_bulk_connection_drops_the_old_uploads_and_has_its_own_credit() {
    for (mut source, mut reader) in both_ways().await {
        for tag in [1, 3] {
            source.upload(tag, 200);
            reader.download(tag, 0..100).await;
            source.0.mesh.send(source.1, Channel::Bulk, vec![0; GENEROUS.queued_bytes].into());
            tokio::join!(source.is_reconnected(), reader.is_reconnected());

            reader.0.mesh.send(reader.1, Channel::Control, "vote".into());
            next_message(&mut source.0.ordering).await;
            source.upload(tag + 1, 50);
            assert_no_part_follows(&mut source, &mut reader).await;
            reader.download(tag + 1, 0..50).await;
            source.has_uploaded((tag + 1).into()).await;
        }
    }
}
