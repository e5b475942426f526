//! True proofs in JSON of the wrong form (rule F11). The size of the cluster plays no part in these.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::log::{Log, ONE_BYTE};
use super::receipts::compact_receipt;
use super::{Base, Cases};

pub fn all(log: &Log, cases: &mut Cases) {
    let mut seen = BTreeSet::new();
    for case in cases.0.clone() {
        let (kind, proof) = match case["kind"].as_str().unwrap() {
            _ if case.get("value").is_none() => continue,
            "receipt" => ("receipt", ""),
            "read" => ("read", "/proof"),
            "topic" => ("topic", "/page"),
            _ => continue,
        };
        let (name, value) = (case["name"].as_str().unwrap(), case["value"].clone());
        let mut base = Base { cases, kind, name, value, proves: Value::Null };
        change_every_part(&mut base, proof, &mut seen);
    }
    texts(log, cases);
}

/// Gives a wrong form to the part at `pointer` and to each within it. `seen` has the changes that
/// have been made to the same part of another proof, which are not made again.
fn change_every_part(base: &mut Base, pointer: &str, seen: &mut BTreeSet<String>) {
    let part = base.value.pointer(pointer).unwrap().clone();
    let mut forge = |why: &str, change: &dyn Fn(&mut Value)| {
        let why = format!("{why} at {pointer}/");
        if seen.insert(format!("{} {}", base.kind, why.replace(char::is_numeric, ""))) {
            base.forged(&why, pointer, change);
        }
    };
    let inner = match &part {
        Value::Object(fields) => {
            forge("a field too many", &|it| it["amount"] = json!(10));
            for (name, _) in fields.iter().filter(|(_, value)| value.is_null()) {
                forge("a null field left out", &|it| _ = it.as_object_mut().unwrap().remove(name));
            }
            fields.keys().cloned().collect()
        }
        Value::Array(items) if items.is_empty() => {
            return forge("an object for an array", &|it| *it = json!({}));
        }
        Value::Array(items) => Vec::from_iter((0..items.len()).map(|index| index.to_string())),
        Value::String(text) if hex::decode(text).is_ok() && *text != text.to_uppercase() => {
            return forge("hex in upper case", &|it| *it = json!(text.to_uppercase()));
        }
        _ => return,
    };
    inner.iter().for_each(|name| change_every_part(base, &format!("{pointer}/{name}"), seen));
}

/// What a JSON Patch cannot express, or a parser would lose before the verifier saw it.
fn texts(log: &Log, cases: &mut Cases) {
    let receipt = compact_receipt(log, ONE_BYTE, 0);
    let text = receipt.to_string();
    let mut add = |how: &str, text: String, proves: Value| {
        let name = format!("a receipt's text, with {how}");
        cases.0.push(json!({ "kind": "text", "name": name, "value": text, "proves": proves }));
    };
    add("white space", format!("{receipt:#}"), log.entries(ONE_BYTE, [0]));
    let mut forged = |how: &str, text: String| add(how, text, Value::Null);
    let replace = |old: &str, new: &str| {
        assert!(text.contains(old));
        text.replacen(old, new, 1)
    };
    for (how, index) in [
        ("a field twice", r#"0,"index":0"#),
        ("a field twice, of which the last is true", r#"1,"index":0"#),
        ("a field twice, once escaped", r#"0,"\u0069ndex":0"#),
        ("a sign", "-0"),
        ("a fraction", "0.0"),
        ("an exponent", "0e0"),
        ("a leading zero", "00"),
        ("false for 0", "false"),
        ("2⁶⁴ for 0", "18446744073709551616"),
    ] {
        forged(how, replace(r#""index":0"#, &format!(r#""index":{index}"#)));
    }
    forged("an inner field twice", replace(r#""count":1,"#, r#""count":1,"count":1,"#));
    forged("a byte order mark", format!("\u{feff}{text}"));
    for (pointer, fields) in [
        ("", &["slot", "index", "transaction", "proof"][..]),
        ("/proof/compact", &["log", "path"]),
        ("/proof/compact/log/acks/0", &["signer", "signature"]),
    ] {
        let mut receipt = receipt.clone();
        let object = receipt.pointer_mut(pointer).unwrap();
        *object = fields.iter().map(|field| object[field].clone()).collect();
        forged(&format!("an array for the object at {pointer}/"), receipt.to_string());
    }
}
