use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use prost::Message;
use tiermem_admission::Admission;
use tiermem_proto::api::{self, commit_part, pipeline_request};
use tiermem_proto::{Error, ErrorKind};
use tiermem_security::LimitedListener;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout};

use super::*;

pub async fn create_account() -> Arc<StreamAccount> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let connection = LimitedListener::new(listener, 100).accept().await.1.get_handle();
    let admission = Admission::default();
    Arc::new(StreamAccount::new(move || Ok(admission.clone()), "tenant", connection))
}

fn add_prefix(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

/// Passes `frames` through a [`RequestBody`]. Unless `is_complete`, the client then sends nothing.
async fn receive_frames(
    account: Arc<StreamAccount>,
    method: DataMethod,
    frames: Vec<&[u8]>,
    is_complete: bool,
) -> Result<Bytes> {
    let create_frame = |data| Ok::<_, Status>(Frame::data(Bytes::copy_from_slice(data)));
    let frames = stream::iter(Vec::from_iter(frames.into_iter().map(create_frame)));
    let frames = frames.chain(stream::pending().take(usize::from(!is_complete)));
    let body = RequestBody::new(Body::new(StreamBody::new(frames)), method, account);
    let received = body.collect().await.map_err(|status| Error::from_status(&status).unwrap())?;
    Ok(received.to_bytes())
}

#[tokio::test]
async fn messages_are_unchanged_at_any_frame_boundaries() {
    let lengths = [0, 1, 0, 5000, LARGE_MESSAGE_BYTES, 0, 3];
    let data = lengths.map(|length| add_prefix(&vec![0xFF; length])).concat();
    let (start, rest) = data.split_at(5100);
    let (middle, end) = rest.split_at(rest.len() - 30);
    for frame_bytes in (1..20).chain([5100]) {
        let frames = start.chunks(frame_bytes).chain([middle, &[]]).chain(end.chunks(frame_bytes));
        let received =
            receive_frames(create_account().await, DataMethod::Pipeline, frames.collect(), true)
                .await;
        assert!(received.unwrap() == data, "frame_bytes: {frame_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_idle_pipeline_without_memory_has_no_timeout() {
    let (small, large) = (add_prefix(&[0; 5000]), add_prefix(&vec![0; LARGE_MESSAGE_BYTES]));
    let cases = [
        (DataMethod::CommitStream, &[][..], Some(TRANSFER_TIMEOUT)),
        (DataMethod::CommitStream, &small, Some(IDLE_TIMEOUT)),
        (DataMethod::Other, &small, Some(TRANSFER_TIMEOUT)),
        (DataMethod::Pipeline, &small[..10], Some(TRANSFER_TIMEOUT)),
        (DataMethod::Pipeline, &large, Some(IDLE_TIMEOUT)),
        (DataMethod::Pipeline, &small, None),
    ];
    for (method, data, expected) in cases {
        let (account, start_time) = (create_account().await, Instant::now());
        let result =
            timeout(2 * IDLE_TIMEOUT, receive_frames(account, method, vec![data], false)).await;
        let end = result.ok().map(|result| (result.unwrap_err().kind(), start_time.elapsed()));
        assert_eq!(end, expected.map(|duration| (ErrorKind::Unavailable, duration)), "{method:?}");
    }
}

#[test]
fn each_repeated_field_is_counted() {
    fn create_elements<T: Clone + Default>(count: usize) -> Vec<T> {
        vec![T::default(); count]
    }
    for (count, is_valid) in [(4000, true), (40_000, false)] {
        let keys = (0..count).map(|index| index.to_string());
        let mut commits: [api::CommitRequest; 10] = Default::default();
        commits[0].conditions = create_elements(count);
        commits[1].delete_ranges = create_elements(count);
        commits[2].deletes = create_elements(count);
        commits[3].puts = create_elements(count);
        commits[4].appends = create_elements(count);
        commits[5].trims = create_elements(count);
        commits[6].initial_offsets = keys.clone().zip(0..).collect();
        commits[7]
            .appends
            .push(api::Append { records: create_elements(count), ..Default::default() });
        commits[9].ttls = keys.clone().zip(create_elements(count)).collect();
        let metadata = keys.zip(create_elements(count)).collect();
        commits[8].puts.push(api::Put { metadata, ..Default::default() });
        let mut reads: [api::ReadRequest; 3] = Default::default();
        reads[0].objects = create_elements(count);
        reads[1].ranges = create_elements(count);
        reads[2].traces = create_elements(count);

        let encode_call = |call| {
            api::PipelineRequest { call_id: 1, call: Some(call), ..Default::default() }
                .encode_to_vec()
        };
        let encode_part = |part| api::CommitPart { part: Some(part) }.encode_to_vec();
        let records =
            commit_part::AppendRecords { append_index: 1, records: create_elements(count) };
        let mut messages = vec![(
            DataMethod::CommitStream,
            encode_part(commit_part::Part::AppendRecords(records)),
        )];
        for commit in commits {
            messages.extend([
                (DataMethod::Commit, commit.encode_to_vec()),
                (DataMethod::CommitStream, encode_part(commit_part::Part::Header(commit.clone()))),
                (DataMethod::Pipeline, encode_call(pipeline_request::Call::Commit(commit))),
            ]);
        }
        for read in reads {
            messages.push((DataMethod::Read, read.encode_to_vec()));
            messages.push((DataMethod::Pipeline, encode_call(pipeline_request::Call::Read(read))));
        }
        for (index, (method, message)) in messages.into_iter().enumerate() {
            assert_eq!(check_element_count(method, &message).is_ok(), is_valid, "index: {index}");
        }
    }
}
