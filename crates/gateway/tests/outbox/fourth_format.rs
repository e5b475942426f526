//! An outbox in which no compact proof is shared goes on as it is, but its release must refuse it afterwards.

use tidelog_core::{Digest, Slot};
use tidelog_gateway::outbox::Standing;
use tidelog_store::RecordLog;

use crate::fixture::{Folder, at, outcome, pay};

/// The format, cluster, name, secret and home, and that it is neither outdated nor converted.
type Label = (u32, Digest, u64, [u8; 32], (u64, Option<(u64, u32)>), Option<Slot>, Option<()>);

#[test]
fn it_keeps_its_keys_and_its_home_and_only_its_format_is_raised() {
    let folder = Folder::new(0);
    pay(&mut folder.open(), 0..30, 0).unwrap();
    let labels = || RecordLog::open(folder.disk.clone(), "identity", u64::MAX).unwrap();
    let last =
        || labels().read::<Label>(labels().scan::<u32>(0).unwrap().pop().unwrap().0).unwrap();
    let (present, mut log) = (last(), labels());
    let mut fourth = present;
    fourth.0 = 4;
    log.push(&fourth).unwrap();
    log.sync().unwrap();

    let mut outbox = folder.open();
    assert_eq!(outbox.usage().standing, Standing::AtHome);
    assert!((0..30).all(|key| outcome(&mut outbox, key) == Some(at(key))));
    assert_eq!((last(), present.0), (present, 5));
}
