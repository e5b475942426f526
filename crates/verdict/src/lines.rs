//! How an entry is printed, as text or as JSON. No payment's bytes can pass for anything else.

use std::borrow::Cow;
use std::io::{self, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use percent_encoding::{AsciiSet, CONTROLS, percent_encode};
use serde_json::{Value, json};
use tidelog_client::{Entry, Origin};
use tidelog_core::{Account, Envelope, Payers, Payment, Position, Timestamp};

const ENCODED: &str = "base64:";
/// What is percent-encoded in a key, beside all that is not ASCII, so that it is one harmless word.
const NOT_IN_A_WORD: &AsciiSet = &CONTROLS.add(b' ').add(b'%');

/// Without `json`, the payer and the key are joined to the position, where no data can imitate them.
/// So is the reason of an unreadable payment.
pub fn print_entry(
    out: &mut impl Write,
    entry: &Entry,
    payers: &Payers,
    json: bool,
    times: bool,
) -> io::Result<()> {
    let (position, data) = (entry.position, entry.data());
    print_time(out, entry.time, entry.not_after(), times && !json)?;
    if json {
        let mut line = in_json(position, entry.time, &data);
        match &entry.origin {
            Origin::Payer { name, account, envelope, disclosure } => {
                describe(name, *account, envelope, &mut line);
                disclosure.inspect(|it| line["disclosure"] = json!(it));
            }
            // It has none of the fields by which a script would book it.
            Origin::Unreadable { name, account, sealed, reason } => {
                let topics = Vec::from_iter(sealed.topics().map(printable));
                line.as_object_mut().map(|it| it.remove("data"));
                line["unreadable"] = json!({
                    "payer": **name, "account": account, "topics": topics, "reason": reason.name(),
                });
            }
            Origin::Unsigned(payment) => describe_unsigned(payment, &mut line),
            Origin::Plain => {}
        }
        writeln!(out, "{line}")
    } else if let Origin::Payer { name, account, envelope, .. } = &entry.origin {
        let (name, key) = (account_name(payers, name, *account), one_word(envelope.key()));
        writeln!(out, "{position}@{name}/{key} {}", printable(&data))
    } else if let Origin::Unreadable { name, account, sealed, reason } = &entry.origin {
        write!(out, "{position}!{} {}", reason.name(), account_name(payers, name, *account))?;
        sealed.topics().try_for_each(|topic| write!(out, " {}", one_word(topic)))?;
        writeln!(out)
    } else {
        writeln!(out, "{position} {}", printable(&data))
    }
}

/// The fields that every entry has.
pub fn in_json(Position { slot, index }: Position, time: Option<Timestamp>, data: &[u8]) -> Value {
    let mut entry = json!({"slot": slot, "index": index, "data": STANDARD.encode(data)});
    time.inspect(|time| entry["time"] = time.to_string().into());
    entry
}

/// Begins a line with its entry's time and deadline, if that `is_wanted`.
pub fn print_time(
    out: &mut impl Write,
    time: Option<Timestamp>,
    not_after: Option<Timestamp>,
    is_wanted: bool,
) -> io::Result<()> {
    match (time, not_after) {
        _ if !is_wanted => Ok(()),
        (Some(time), Some(not_after)) => write!(out, "{time}<={not_after} "),
        (Some(time), None) => write!(out, "{time} "),
        (None, _) => write!(out, "- "),
    }
}

/// What text calls an account of the payer `name`: that name for its first account, and
/// `NAME#ACCOUNT` for each further one. No name has a `#`.
pub fn account_name(payers: &Payers, name: &str, account: Account) -> String {
    match payers.iter().take_while(|it| it.account < account).any(|it| it.name == name) {
        true => format!("{name}#{}", account.0),
        false => name.into(),
    }
}

/// Adds a signed payment's payer, account, key, topics and deadline to a JSON object.
pub fn describe(payer: &str, account: Account, envelope: &Envelope, object: &mut Value) {
    object["payer"] = payer.into();
    object["account"] = account.0.into();
    envelope.not_after().inspect(|time| object["not_after"] = time.to_string().into());
    object["key"] = printable(envelope.key()).into();
    object["topics"] = envelope.topics().map(printable).collect();
}

/// Adds what is on the envelope of an unsigned payment to a JSON object.
pub fn describe_unsigned(payment: &Payment, object: &mut Value) {
    object["key"] = printable(payment.key()).into();
    object["topics"] = payment.topics().map(printable).collect();
    object["expiry"] = payment.validity().expiry.0.into();
}

/// A key with no space in it, so that it cannot pass for what is printed after it.
pub fn one_word(key: &[u8]) -> Cow<'_, str> {
    percent_encode(key, NOT_IN_A_WORD).into()
}

/// Plain text as it is, and all else in base64, so that no transaction can pass for two entries or
/// send commands to a terminal.
pub fn printable(transaction: &[u8]) -> Cow<'_, str> {
    // Unicode's separators of lines and paragraphs end a line for many programs.
    let is_special = |it: char| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
    match str::from_utf8(transaction) {
        Ok(text) if !text.contains(is_special) && !text.starts_with(ENCODED) => text.into(),
        _ => format!("{ENCODED}{}", STANDARD.encode(transaction)).into(),
    }
}
