//! Makes `docs/vectors/`: true and forged proofs of every kind, at four sizes of cluster. What each
//! must prove is stated here by hand, and no verifier is asked. `crates/client/tests/vectors.rs` and the
//! Python package check them. Run with `UPDATE_VECTORS=1` to write them anew.

mod log;
mod payments;
mod reads;
mod receipts;
mod runs;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};

use log::Log;

/// The lines of one file.
#[derive(Default)]
struct Cases(Vec<Value>);

/// A true proof, from which others are derived.
struct Base<'a> {
    cases: &'a mut Cases,
    kind: &'static str,
    name: &'static str,
    value: Value,
    proves: Value,
}

impl Cases {
    fn valid(
        &mut self,
        kind: &'static str,
        name: &'static str,
        value: Value,
        proves: Value,
    ) -> Base<'_> {
        self.0.push(json!({ "kind": kind, "name": name, "value": value, "proves": proves }));
        Base { cases: self, kind, name, value, proves }
    }
}

impl Base<'_> {
    /// Adds a copy that must be refused, after `change` to the part at `pointer`.
    fn forged(&mut self, why: &str, pointer: &str, change: impl FnOnce(&mut Value)) {
        self.derive(why, pointer, change, Value::Null);
    }

    /// Adds a copy that still proves the same.
    fn harmless(&mut self, why: &str, pointer: &str, change: impl FnOnce(&mut Value)) {
        self.derive(why, pointer, change, self.proves.clone());
    }

    fn derive(&mut self, why: &str, pointer: &str, change: impl FnOnce(&mut Value), proves: Value) {
        let mut value = self.value.clone();
        change(value.pointer_mut(pointer).unwrap_or_else(|| panic!("{why}: no {pointer}")));
        let patch = json_patch::diff(&self.value, &value);
        assert!(!patch.is_empty(), "{why} changes nothing");
        let Self { kind, name: from, .. } = self;
        let name = format!("{from}, with {why}");
        self.cases.0.push(
            json!({ "kind": kind, "name": name, "from": from, "patch": patch, "proves": proves }),
        );
    }

    fn forged_path(&mut self, of: &str, pointer: &str) {
        self.forged(
            &format!("a false sibling in the path of {of}"),
            &format!("{pointer}/0"),
            flip_hex,
        );
        self.forged(&format!("a sibling too few in the path of {of}"), pointer, pop);
        self.forged(&format!("a sibling too many in the path of {of}"), pointer, repeat_first);
    }

    fn forged_bytes(&mut self, of: &str, pointer: &str) {
        self.forged(&format!("a false byte in {of}"), pointer, flip_base64);
        self.forged(&format!("a byte too few in {of}"), pointer, |it| {
            bytes(it, |it| it.truncate(it.len() - 1))
        });
        self.forged(&format!("a zero too many in {of}"), pointer, |it| bytes(it, |it| it.push(0)));
    }
}

fn list(value: &mut Value) -> &mut Vec<Value> {
    value.as_array_mut().unwrap()
}

fn pop(value: &mut Value) {
    list(value).pop();
}

fn repeat_first(value: &mut Value) {
    let first = value[0].clone();
    list(value).push(first);
}

fn increment(value: &mut Value) {
    *value = json!(value.as_u64().unwrap() + 1);
}

fn flip_hex(value: &mut Value) {
    let mut bytes = hex::decode(value.as_str().unwrap()).unwrap();
    bytes[0] ^= 1;
    *value = json!(hex::encode(bytes));
}

fn flip_base64(value: &mut Value) {
    bytes(value, |bytes| *bytes.last_mut().unwrap() ^= 1);
}

fn bytes(value: &mut Value, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = STANDARD.decode(value.as_str().unwrap()).unwrap();
    change(&mut bytes);
    *value = base64(&bytes);
}

fn base64(bytes: &[u8]) -> Value {
    json!(STANDARD.encode(bytes))
}

#[test]
fn the_proofs_at_every_size_of_cluster_are_the_published_ones() {
    for n in [4, 16, 40, 128] {
        let (log, mut cases) = (Log::new(n), Cases::default());
        receipts::by_pages(&log, &mut cases);
        receipts::compact(&log, &mut cases);
        receipts::whole(&log, &mut cases);
        runs::all(&log, &mut cases);
        reads::all(&log, &mut cases);
        payments::receipts(&log, &mut cases);
        payments::never(&log, &mut cases);
        payments::topics(&log, &mut cases);
        payments::head(&log, &mut cases);

        // One case a line keeps the files small, and their diffs readable.
        let cases = Vec::from_iter(cases.0.iter().map(Value::to_string)).join(",\n");
        let (id, membership) = (json!(log.committee.id()), json!(log.committee.membership()));
        let text = format!(
            "{{\n\"cluster_id\": {id},\n\"charter\": {membership},\n\"cases\": [\n{cases}\n]\n}}\n"
        );
        let path = format!("{}/../../docs/vectors/{n}.json", env!("CARGO_MANIFEST_DIR"));
        if std::env::var_os("UPDATE_VECTORS").is_some() {
            std::fs::write(&path, &text).unwrap();
        }
        let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        let same = parse(&text) == parse(&std::fs::read_to_string(&path).unwrap());
        assert!(same, "a format has changed: if that is meant, run with UPDATE_VECTORS=1");
    }
}
