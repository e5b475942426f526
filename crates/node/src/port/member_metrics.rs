//! The metrics about each validator, as this one sees it, itself included. They carry its name, so that an
//! alert can say whom to call.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use tidelog_api::{Member, Overview};

/// Says what the validator has heard of the others.
pub type OverviewSource = Arc<dyn Fn() -> Overview + Send + Sync>;

pub struct Members(pub OverviewSource);

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Members")
    }
}

/// What mirrors say of themselves. A cluster without mirrors has none of these.
fn encode_mirrors(mirrors: &[Member], encoder: &mut DescriptorEncoder) -> fmt::Result {
    if mirrors.is_empty() {
        return Ok(());
    }
    let mut family = |name, help, value: fn(&Member) -> f64| {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        mirrors.iter().try_for_each(|mirror| {
            let labels = [("mirror", &*mirror.id.to_string()), ("name", &mirror.name)];
            family.encode_family(&labels)?.encode_gauge(&value(mirror))
        })
    };
    family("mirror_heard", "1 if it is connected and not silent.", |mirror| {
        mirror.fresh_status().is_some().into()
    })?;
    family("mirror_lag_seconds", "How far it says that it is behind the log.", |mirror| {
        mirror.fresh_status().map_or(0.0, |status| status.lag_ms as f64 / 1e3)
    })
}

impl Collector for Members {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let overview = (self.0)();
        let Overview { members, mirrors, .. } = &overview;
        let Some(own) = overview.own_status() else { return Ok(()) };
        encode_mirrors(mirrors, &mut encoder)?;
        let mut family = |name, help, value: &dyn Fn(u32) -> f64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            (0..).zip(members).try_for_each(|(id, member)| {
                let labels = [("validator", &*id.to_string()), ("name", &member.name)];
                family.encode_family(&labels)?.encode_gauge(&value(id))
            })
        };
        family("member_heard", "1 if it is connected and not silent.", &|id| {
            members[id as usize].fresh_status().is_some().into()
        })?;
        family("member_accused", "1 if it is proven to lie.", &|id| {
            own.accused.contains(&id).into()
        })?;
        let help = "1 for an hour after two processes have used its key at once.";
        family("member_key_used_twice", help, &|id| own.keys_used_twice.contains(&id).into())?;
        let help =
            "The share of its quota of bytes or of transactions that its lane has used of late.";
        family("member_quota_used_ratio", help, &|id| {
            own.quota_used_percent
                .get(id as usize)
                .map_or(0.0, |percent| f64::from(*percent) / 100.0)
        })
    }
}
