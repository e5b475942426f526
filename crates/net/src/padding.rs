//! The bytes on a connection that are in no frame. TLS lets a sender pad each byte to 16 KB, so a
//! count of frames alone would not keep a peer from filling the link.

/// What a frame may take besides its body: its prefix, and the head and tag of a TLS record.
pub(crate) const FRAMING: usize = 32;
/// An honest sender's TLS adds less than one byte to so many of a long frame.
const BYTES_FOR_EACH_ADDED: usize = 64;
/// What the socket and TLS may read ahead of the frames that have begun.
const READ_AHEAD: u64 = 128 << 10;

/// Finds those bytes on one connection.
pub(crate) struct Padding {
    /// How far the count of bytes from the socket may rise before there are any.
    explained: u64,
}

impl Padding {
    /// For a link on which so many bytes have been `received`.
    pub fn new(received: u64) -> Self {
        Self { explained: received + READ_AHEAD }
    }

    /// A frame of `length` begins. It explains that, and what an honest sender's TLS adds.
    pub fn on_frame(&mut self, received: u64, length: usize) {
        let framed = length + length / BYTES_FOR_EACH_ADDED + FRAMING;
        self.explained = self.explained.min(received + READ_AHEAD) + framed as u64;
    }

    /// How many bytes have come since the last call that no frame explains.
    pub fn take(&mut self, received: u64) -> usize {
        let padding = received.saturating_sub(self.explained);
        self.explained += padding;
        padding as usize
    }
}
