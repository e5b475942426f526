//! The alerts of `deploy/monitoring/` and the pages of `docs/runbooks/` name each other.

use std::collections::BTreeSet;
use std::fs;

use super::says;
use crate::manual::Page;

const TOP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The name of each alert, with its annotation `runbook`.
fn alerts() -> BTreeSet<(String, String)> {
    let mut alerts = BTreeSet::new();
    for file in ["alerts.yml", "gateway-alerts.yml"] {
        let rules = fs::read_to_string(format!("{TOP}/deploy/monitoring/{file}")).unwrap();
        for rule in rules.split("- alert: ").skip(1) {
            let runbook = rule.lines().find_map(|line| line.trim().strip_prefix("runbook: "));
            alerts.insert((rule.lines().next().unwrap().into(), runbook.unwrap_or("").into()));
        }
    }
    alerts
}

/// Each heading that is the name of an alert, with the link to it.
fn sections() -> BTreeSet<(String, String)> {
    let mut sections = BTreeSet::new();
    for file in fs::read_dir(format!("{TOP}/docs/runbooks")).unwrap().map(Result::unwrap) {
        let (page, text) = (file.file_name(), fs::read_to_string(file.path()).unwrap());
        for section in text.split("\n## ").skip(1) {
            let name = section.lines().next().unwrap();
            if name.starts_with("Tidelog") || name.starts_with("Gateway") {
                assert!(section.to_lowercase().contains("action"), "{name} names no action");
                let link = format!("docs/runbooks/{}#{}", page.display(), name.to_lowercase());
                sections.insert((name.into(), link));
            }
        }
    }
    sections
}

#[test]
fn every_alert_links_to_a_runbook_section_of_its_own() {
    let (alerts, sections) = (alerts(), sections());
    assert!(!alerts.is_empty());
    let unmatched = Vec::from_iter(alerts.symmetric_difference(&sections));
    assert!(unmatched.is_empty(), "only the alerts or only the runbooks have {unmatched:?}");
    alerts.iter().for_each(|(name, _)| says(Page("runbooks/README.md"), name));
}
