//! The fuzz test of the `aws-chunked` decoder.

use std::fmt::Debug;

use bytes::Bytes;

use super::aws_chunked::ChunkedDecoder;

/// The data and the trailers, when `input` arrives in parts of `part_length` bytes.
fn decode_parts(input: &[u8], part_length: usize) -> Option<impl Debug + PartialEq> {
    let (mut decoder, mut output) = (ChunkedDecoder::default(), Vec::new());
    for part in input.chunks(part_length) {
        decoder.decode(Bytes::copy_from_slice(part), &mut output).ok()?;
    }
    Some((output.concat(), decoder.trailers))
}

#[test]
fn fuzz_aws_chunked() {
    let seed = "5;chunk-signature=ab\r\nhello\r\n1\r\n!\r\n0\r\nx-amz-checksum-crc32:AA==\r\n\r\n";
    tiermem_fuzz::fuzz_bytes(&[seed], |input| {
        let decoded = decode_parts(input, usize::MAX);
        assert_eq!(decoded, decode_parts(input, 3));
        decoded.is_some()
    });
}
