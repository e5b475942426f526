//! `tidelog verify` on docs/vectors/texts.json, which Python's verifier is held to as well.

use std::fs;

use serde_json::{Value, from_value};
use tidelog_core::Committee;

use crate::harness::Cluster;

fn text_of(case: &Value, mut receipt: Value) -> Vec<u8> {
    if let Ok((pointer, fields)) = from_value::<(String, Vec<String>)>(case["array"].clone()) {
        let object = receipt.pointer_mut(&pointer).unwrap();
        *object = fields.iter().map(|field| object[field].clone()).collect();
    }
    let mut text = receipt.to_string();
    if let Ok([old, new]) = from_value::<[String; 2]>(case["replace"].clone()) {
        text = text.replacen(&old, &new, 1);
    }
    if case["utf16"] == true {
        return text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    }
    text.into()
}

#[test]
fn a_receipt_holds_only_in_the_published_spellings() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let cases: Vec<Value> =
        serde_json::from_str(include_str!("../../../../docs/vectors/texts.json")).unwrap();
    let cluster = Cluster::created(4);
    let path = cluster.path(".tidelog/cluster.toml");
    let mut file = tidelog_core::Cluster::load(&path).unwrap();
    file.committee =
        Committee::new(from_value(vectors["charter"].clone()).unwrap()).unwrap().into();
    fs::write(path, file.to_toml()).unwrap();
    for case in cases {
        let text = text_of(&case, vectors[case["receipt"].as_str().unwrap()].clone());
        let holds = cluster.run(&["verify", "-"], &text).status.success();
        assert_eq!(holds, case["holds"], "{}", case["name"]);
    }
}
