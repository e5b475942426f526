//! Counts HTTP/2 frames as they are read, so that the memory which they take can be bounded.
//!
//! `h2` puts each DATA and HEADERS frame in a queue until a handler takes it. An entry costs over
//! 200 bytes even for a frame of one byte, and the queue keeps its largest size for as long as the
//! connection lasts. `hyper` has no setting that limits it. So this reader, which sits between TLS
//! and HTTP, hands over only as many frames as the connection's [`Input`] has room for.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf, Take};

use crate::input::{FrameCounts, Input};

/// How every HTTP/2 connection begins (RFC 9113, section 3.4).
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// Three bytes of length, the type, the flags, and four bytes of stream id.
const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;

/// Reads no faster than its connection has room for the frames.
pub struct FrameReader<R> {
    reader: Take<R>,
    parser: Parser,
    input: Arc<Input>,
}

impl<R: AsyncRead> FrameReader<R> {
    pub fn new(reader: R, input: Arc<Input>) -> Self {
        Self { reader: reader.take(0), parser: Parser::Preface { rest: PREFACE }, input }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for FrameReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, parser, input } = &mut *self;
        // `Input` wakes the task when there is room again.
        let Some(frames) = input.room_for_frames() else { return Poll::Pending };
        reader.set_limit(parser.bytes_within(frames) as u64);
        let before = buffer.filled().len();
        ready!(Pin::new(reader).poll_read(context, buffer))?;
        input.count_frames(parser.advance(&buffer.filled()[before..]));
        Poll::Ready(Ok(()))
    }
}

/// What the next byte belongs to.
enum Parser {
    Preface { rest: &'static [u8] },
    Header { bytes: [u8; HEADER_BYTES], filled: usize },
    Payload { rest: usize },
    Http1,
}

impl Parser {
    const NEXT_FRAME: Self = Self::Header { bytes: [0; HEADER_BYTES], filled: 0 };

    /// How many bytes can be read without meeting more than `frames` headers, which is at least 1.
    fn bytes_within(&self, frames: usize) -> usize {
        match self {
            Self::Preface { rest } => rest.len() + frames * HEADER_BYTES,
            Self::Header { filled, .. } => frames * HEADER_BYTES - filled,
            Self::Payload { rest } => rest + frames * HEADER_BYTES,
            Self::Http1 => usize::MAX,
        }
    }

    /// Moves past `input`, and counts the frames whose headers end in it.
    fn advance(&mut self, mut input: &[u8]) -> FrameCounts {
        let mut counts = FrameCounts::default();
        while let Some((&byte, after)) = input.split_first() {
            input = after;
            match self {
                Self::Preface { rest: [expected] } if *expected == byte => *self = Self::NEXT_FRAME,
                Self::Preface { rest } if rest[0] == byte => *rest = &rest[1..],
                Self::Preface { .. } => *self = Self::Http1,
                Self::Header { bytes, filled } if *filled + 1 < HEADER_BYTES => {
                    bytes[*filled] = byte;
                    *filled += 1;
                }
                Self::Header { bytes: [high, middle, low, kind, ..], .. } => {
                    match *kind {
                        DATA => counts.data += 1,
                        HEADERS => counts.headers += 1,
                        RST_STREAM => counts.resets += 1,
                        _ => {}
                    }
                    *self = Self::payload(u32::from_be_bytes([0, *high, *middle, *low]) as usize);
                }
                Self::Payload { rest } => {
                    let skipped = input.len().min(*rest - 1);
                    input = &input[skipped..];
                    *self = Self::payload(*rest - 1 - skipped);
                }
                Self::Http1 => break,
            }
        }
        counts
    }

    fn payload(rest: usize) -> Self {
        if rest == 0 { Self::NEXT_FRAME } else { Self::Payload { rest } }
    }
}
