//! The shape of the source: imports run one way, and `protocol` keeps its rules from its policy.

mod graph;

use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;

use crate::graph::Crate;

/// The modules of `protocol` in which a mistake can break a promise.
const RULES: [&str; 7] =
    ["dispersal", "agreement", "ledger", "recovery", "handover", "retrieval", "mirroring"];
/// What would let the policy sign something, or change the disk.
const NOT_FOR_POLICY: [&str; 3] = ["Signer", "Write", "Record"];

/// Each set of files that use each other, directly or in a longer circle.
fn circles(parsed: &Crate) -> Vec<String> {
    let uses = parsed.uses();
    let sets = tarjan_scc(&DiGraphMap::<_, ()>::from_edges(uses.iter().copied()));
    let describe = |set: Vec<&str>| {
        let inside = uses.iter().filter(|(from, to)| set.contains(from) && set.contains(to));
        let arrows: Vec<_> = inside.map(|(from, to)| format!("{from} -> {to}")).collect();
        format!("a circle: {}", arrows.join(", "))
    };
    sets.into_iter().filter(|set| set.len() > 1).map(describe).collect()
}

/// The module below the crate's root that `file` belongs to.
fn layer(file: &str) -> &str {
    file.split(['/', '.']).next().unwrap()
}

fn breaches_of_layering(protocol: &Crate) -> Vec<String> {
    let mut breaches = Vec::new();
    for (from, to) in protocol.uses() {
        let is_forbidden = match (layer(from), layer(to)) {
            ("wire", to) => to != "wire",
            ("policy", to) => RULES.contains(&to),
            (from, to) => RULES.contains(&from) && to == "policy",
        };
        breaches.extend(is_forbidden.then(|| format!("{from} must not use {to}")));
    }
    for module in protocol.modules.values().filter(|module| layer(&module.file) == "policy") {
        let named = NOT_FOR_POLICY.into_iter().filter(|word| module.words.contains(*word));
        breaches.extend(named.map(|word| format!("{} must not name {word}", module.file)));
    }
    breaches
}

#[test]
fn imports_run_one_way() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let mut faults = Vec::new();
    for folder in crates.read_dir().unwrap() {
        let name = folder.unwrap().file_name().into_string().unwrap();
        let parsed = Crate::parse(&crates.join(&name).join("src"));
        faults.extend(circles(&parsed).iter().map(|circle| format!("{name} has {circle}")));
        if name == "protocol" {
            for layer in RULES.into_iter().chain(["policy", "wire"]) {
                assert!(parsed.modules.contains_key(&vec![layer.into()]), "no module {layer}");
            }
            faults.extend(breaches_of_layering(&parsed));
        }
        let crosses = |(from, to): &(&str, &str)| {
            matches!((layer(from), layer(to)), ("rules", "policy") | ("policy", "rules"))
        };
        let crossings = parsed.uses().into_iter().filter(crosses);
        faults.extend(crossings.map(|(from, to)| format!("{name}: {from} must not use {to}")));
    }
    assert!(faults.is_empty(), "\n{}\n", faults.join("\n"));
}

#[test]
fn faults_are_found_behind_re_exports_parents_and_macros() {
    let src = tempfile::tempdir().unwrap();
    let files = [
        ("lib.rs", "mod wire; mod policy; mod ledger; pub use ledger::Block as Decided;"),
        ("wire.rs", "fn f() { println!(\"{}\", crate::Decided::NAME) }"),
        ("policy.rs", "mod timer; use timer::Timer; pub struct Pace;"),
        ("policy/timer.rs", "pub struct Timer(super::Pace, dyn tidelog_core::Signer);"),
        ("ledger.rs", "use crate::policy; pub struct Block(policy::Pace);"),
    ];
    std::fs::create_dir(src.path().join("policy")).unwrap();
    files.iter().for_each(|(name, text)| std::fs::write(src.path().join(name), text).unwrap());
    let parsed = Crate::parse(src.path());
    let circle = "a circle: policy.rs -> policy/timer.rs, policy/timer.rs -> policy.rs";
    assert_eq!(circles(&parsed), [circle]);
    let breaches = [
        "ledger.rs must not use policy.rs",
        "wire.rs must not use ledger.rs",
        "policy/timer.rs must not name Signer",
    ];
    assert_eq!(breaches_of_layering(&parsed), breaches);
}

/// Those that are listed write nothing that must outlast a crash, or have their own rules for that.
#[test]
fn small_files_have_one_writer() {
    const WRITES: [&str; 4] =
        ["fs::write", "fs::create_dir_all", "fs::remove_file", "File::create"];
    const EXEMPT: [&str; 8] = [
        "files/",
        "lab/",
        "sim/",
        "cli/dev/children.rs",
        "client/memos.rs",
        "node/clock_watch.rs",
        "store/disk/folder.rs",
        "store/witness.rs",
    ];
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    for folder in crates.read_dir().unwrap().map(Result::unwrap) {
        let (name, src) = (folder.file_name().into_string().unwrap(), folder.path().join("src"));
        for module in Crate::parse(&src).modules.values() {
            let file = format!("{name}/{}", module.file);
            let text = std::fs::read_to_string(src.join(&module.file)).unwrap();
            let product = text.split("#[cfg(test)]").next().unwrap();
            let calls = product.split(|it: char| !it.is_alphanumeric() && !"_:".contains(it));
            let is_exempt = EXEMPT.iter().any(|it| file.starts_with(it)) || file.contains("tests");
            for call in calls.map(|it| it.trim_start_matches("std::")) {
                assert!(is_exempt || !WRITES.contains(&call), "{file} must use tidelog-files");
            }
        }
    }
}
