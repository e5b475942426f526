//! What one end of a control connection tells the other about the link (rule B1).

/// None of it can be checked. A peer that lies here can slow only its own traffic, since the
/// estimates follow what more than f peers report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// When it was sent, in microseconds on the sender's clock, which wraps.
    pub sent_us: u32,
    /// The least one-way delay of the stamps that came the other way since the last of these, with
    /// the offset between the two clocks in it.
    pub echo_us: Option<u32>,
    /// Whether the sender's data on this path meets heavy loss.
    pub heavy_loss: bool,
    /// The bytes that came the other way since then, on all three connections, apart from downloads.
    pub received: u32,
    /// The bytes of downloads that have come so far, which wraps.
    pub downloaded: u32,
    /// How far the receiver may let that count go.
    pub credit: u32,
    /// The sender's estimate of its own downlink, in kilobytes a second.
    pub downlink_kb: u32,
    /// How fast downloads from the receiver are expected at most, in kilobytes a second.
    pub pace_kb: u32,
    /// Whether the sender's link is busy, so that it wants regular stamps.
    pub is_busy: bool,
    /// Whether the sender finds its own link full, which explains a queue on this path.
    pub is_full: bool,
    /// Whether the sender wants this stamp's delay echoed at once. A release that does not know
    /// this flag and the next ignores them, and is then never heard as a neighbour (rule B6).
    pub asks_echo: bool,
    /// Whether `echo_us` is that of the stamp which asked, and not the least of several.
    pub is_answer: bool,
}

impl Stamp {
    /// Its length on the wire.
    pub const BYTES: usize = 29;

    /// Seven integers, big-endian, and a byte of flags.
    pub fn encode(&self) -> [u8; Self::BYTES] {
        let echo = self.echo_us.unwrap_or(0);
        let words = [
            self.sent_us,
            echo,
            self.received,
            self.credit,
            self.downlink_kb,
            self.pace_kb,
            self.downloaded,
        ];
        let mut bytes = [0; Self::BYTES];
        bytes[..Self::BYTES - 1].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
        bytes[Self::BYTES - 1] = u8::from(self.echo_us.is_some())
            | u8::from(self.is_busy) << 1
            | u8::from(self.heavy_loss) << 2
            | u8::from(self.is_full) << 3
            | u8::from(self.asks_echo) << 4
            | u8::from(self.is_answer) << 5;
        bytes
    }

    /// Any bytes of the right length are a stamp.
    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        let (word, flags) = (|at: usize| u32::from_be_bytes(words[at]), bytes[Self::BYTES - 1]);
        Self {
            sent_us: word(0),
            echo_us: (flags & 1 != 0).then(|| word(1)),
            received: word(2),
            credit: word(3),
            downlink_kb: word(4),
            pace_kb: word(5),
            heavy_loss: flags & 4 != 0,
            downloaded: word(6),
            is_busy: flags & 2 != 0,
            is_full: flags & 8 != 0,
            asks_echo: flags & 16 != 0,
            is_answer: flags & 32 != 0,
        }
    }
}
