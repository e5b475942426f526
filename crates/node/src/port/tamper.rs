//! Where tests can make a validator cheat its clients. `tidelog` itself never sets one.

use tidelog_api::{
    BarrierProof, CarryResponse, ChainPage, ChainRequest, OrderedBatch, Page, ReadRequest,
    SubmitRequest, SubmitResponse,
};

/// A hook on the requests and answers of the gRPC service.
pub trait Tamper: Send + Sync {
    /// May change a group before it is admitted. One that is emptied is dropped without a word.
    fn submission(&self, request: &mut SubmitRequest);
    /// May change an answer to a submission.
    fn answer(&self, response: &mut SubmitResponse);
    /// May change an answer to `GetHead`.
    fn head(&self, _proof: &mut BarrierProof) {}
    /// May change a read before it is served.
    fn read(&self, request: &mut ReadRequest);
    /// May change a page of the read that was asked for as `request`.
    fn page(&self, request: &ReadRequest, page: &mut Page);
    /// May change news of a stream of signed batches.
    fn carried(&self, _response: &mut CarryResponse) {}
    /// May change a request to list a chain.
    fn chain_request(&self, _request: &mut ChainRequest) {}
    /// May change the answer to that.
    fn chain(&self, _page: &mut ChainPage) {}
    /// May change an answer about one slot.
    fn batch(&self, _answer: &mut OrderedBatch) {}
}
