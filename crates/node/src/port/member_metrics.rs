//! The metrics about each validator, as this one sees it, itself included. They carry its name, so that an
//! alert can say whom to call.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use tidelog_api::Overview;

/// Says what the validator has heard of the others.
pub type OverviewSource = Arc<dyn Fn() -> Overview + Send + Sync>;

pub struct Members(pub OverviewSource);

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Members")
    }
}

impl Collector for Members {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Overview { validator, members, .. } = (self.0)();
        let Some(own) = members.get(validator as usize).and_then(|it| it.status.as_ref()) else {
            return Ok(());
        };
        let mut family = |name, help, value: &dyn Fn(u32) -> f64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            (0..).zip(&members).try_for_each(|(id, member)| {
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
