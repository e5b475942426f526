//! Text as people save it, read as UTF-8.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, UTF_8};

/// No UTF-8 has this byte.
const NO_TEXT: u8 = 0xff;
/// How much is decoded at once.
const BUFFER_BYTES: usize = 256 << 10;

/// The text of `bytes` as UTF-8, without a byte order mark. If that mark says UTF-16, as Windows writes it, the
/// text is converted. Line endings pass unchanged. What cannot be decoded comes out as invalid UTF-8, so that
/// whoever parses the result refuses it, and can say where.
pub fn decode_text(bytes: impl Read) -> impl Read {
    Text {
        bytes: BufReader::with_capacity(BUFFER_BYTES, bytes),
        decoder: Some(UTF_8.new_decoder()),
        ready: Cursor::default(),
    }
}

struct Text<R> {
    bytes: BufReader<R>,
    /// `None` after the end.
    decoder: Option<Decoder>,
    ready: Cursor<Vec<u8>>,
}

impl<R: Read> Read for Text<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.ready.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let bytes = self.bytes.fill_buf()?;
            let room = decoder.max_utf8_buffer_length(bytes.len()).expect("a buffer is short");
            let (mut text, is_last) = (vec![0; room], bytes.is_empty());
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut text, is_last);
            text.truncate(written);
            text.extend(matches!(result, DecoderResult::Malformed(..)).then_some(NO_TEXT));
            self.bytes.consume(read);
            self.decoder.take_if(|_| is_last);
            self.ready = Cursor::new(text);
        }
        self.ready.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_the_same_wherever_a_pipe_splits_it_and_is_invalid_if_it_ends_inside_a_character() {
        let text = "\u{feff}pay \u{fffd} \u{1f4b6}";
        let wide = |unit: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(unit));
        for bytes in [text.into(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)] {
            for (start, rest) in (0..bytes.len()).map(|at| bytes.split_at(at)) {
                assert_eq!(io::read_to_string(decode_text(start.chain(rest))).unwrap(), text[3..]);
            }
            for missing in 1..4 {
                assert!(io::read_to_string(decode_text(&bytes[..bytes.len() - missing])).is_err());
            }
        }
    }
}
