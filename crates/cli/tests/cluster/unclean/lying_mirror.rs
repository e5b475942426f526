//! A mirror that works with the liar, and so knows every chunk and the bytes that were coded.

use std::sync::{Arc, Mutex};

use tidelog_api::slot_proof::Body;
use tidelog_api::{self as api, Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::Error;
use tidelog_core::{Header, ValidatorId};
use tidelog_node::Hooks;
use tidelog_node::port::Tamper;
use tidelog_sim::lies::{Misbehaviour, Miscoding};

use super::fixture::{Fixture, Hooked, Kind, MIRROR};

/// What it sends for a batch, in place of the true body.
type Swap = fn(&Miscoding) -> Body;

struct Swapper {
    liar: Misbehaviour,
    swap: Mutex<Option<(Kind, Swap)>>,
}

impl Tamper for Swapper {
    fn submission(&self, _: &mut SubmitRequest) {}
    fn answer(&self, _: &mut SubmitResponse) {}
    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, page: &mut Page) {
        let Some((kind, swap)) = *self.swap.lock().unwrap() else { return };
        for proof in page.slots.iter_mut().flat_map(|slot| &mut slot.proof) {
            let header = Header::try_from(proof.header.clone().unwrap()).unwrap();
            let coding = self.liar.miscoding(&header.digest());
            if let Some(coding) = coding.filter(|it| Kind::of(it) == Some(kind)) {
                proof.body = Some(swap(&coding));
            }
        }
    }
}

fn bytes(coding: &Miscoding) -> Body {
    Body::Batch(coding.batch().bytes().clone())
}

fn chunks(coding: &Miscoding, holders: impl Iterator<Item = ValidatorId>, rows: bool) -> Body {
    let write = |holder: ValidatorId| {
        let chunk = coding.chunk(holder);
        let row_path = if rows { api::path(&chunk.row_path) } else { Vec::new() };
        api::Chunk {
            holder: holder.0.into(),
            path: api::path(&chunk.path),
            data: chunk.data,
            row_path,
        }
    };
    Body::Chunks(api::Chunks { chunks: holders.map(write).collect() })
}

#[tokio::test(flavor = "multi_thread")]
async fn it_cannot_make_one_kind_of_batch_pass_for_another() {
    let mut fixture = Fixture::with_mirror().await;
    fixture.mirror = None;
    let swapper = Arc::new(Swapper { liar: fixture.liar.clone(), swap: Mutex::default() });
    let hooks = Hooks { port: Some(swapper.clone()), ..Hooks::default() };
    let _mirror = Hooked::start(&fixture.cluster, "acme/node.toml", hooks);
    let read = async |kind, swap: Swap| {
        *swapper.swap.lock().unwrap() = Some((kind, swap));
        fixture.read(MIRROR).await
    };

    for kind in Kind::ALL {
        // Mending the chunks of a clean batch with false prints would make it invalid.
        let other_chunks: [Swap; 2] = [
            |it| chunks(it, it.voters().iter().take(2), true),
            |it| chunks(it, it.voters().iter().skip(1), true),
        ];
        for swap in other_chunks {
            assert_eq!(read(kind, swap).await.unwrap(), fixture.log, "{kind:?}");
        }
        let mut lies: Vec<Swap> = vec![|it| chunks(it, it.voters().iter(), false), |it| {
            chunks(it, it.voters().iter().take(1), true)
        }];
        lies.extend((kind != Kind::FalsePrints).then_some(bytes as Swap));
        for lie in lies {
            let read = read(kind, lie).await;
            assert!(matches!(read, Err(Error::FalseAnswer { .. })), "{kind:?}: {read:?}");
        }
    }
}
