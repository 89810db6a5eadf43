//! Decodes the `aws-chunked` content encoding. s3s does that only for a signature that it verifies.
//!
//! ```text
//! (HEX_SIZE[;chunk-signature=...] CRLF data CRLF)*  0[;...] CRLF  (name:value CRLF)*  CRLF
//! ```

use bytes::Bytes;
use s3s::{S3Result, s3_error};

const MAX_LINE_BYTES: usize = 1024;
const MAX_TRAILER_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct ChunkedDecoder {
    line: Vec<u8>,
    remaining_chunk_bytes: usize,
    has_last_chunk: bool,
    /// Lowercase names, and values.
    pub trailers: Vec<(String, String)>,
}

impl ChunkedDecoder {
    /// Consumes the next bytes of the body and appends their data to `output`.
    pub fn decode(&mut self, mut input: Bytes, output: &mut Vec<Bytes>) -> S3Result<()> {
        while !input.is_empty() {
            if self.remaining_chunk_bytes > 0 {
                let data = input.split_to(self.remaining_chunk_bytes.min(input.len()));
                self.remaining_chunk_bytes -= data.len();
                output.push(data);
                continue;
            }
            let line_end = input.iter().position(|byte| *byte == b'\n').map(|index| index + 1);
            self.line.extend(input.split_to(line_end.unwrap_or(input.len())));
            if self.line.len() > MAX_LINE_BYTES {
                return Err(s3_error!(
                    InvalidRequest,
                    "a chunk header exceeds {MAX_LINE_BYTES} bytes"
                ));
            }
            if line_end.is_some() {
                let line = std::mem::take(&mut self.line);
                self.parse_line(String::from_utf8_lossy(&line).trim())?;
            }
        }
        Ok(())
    }

    fn parse_line(&mut self, line: &str) -> S3Result<()> {
        let create_error = || s3_error!(InvalidRequest, "invalid aws-chunked line {line:?}");
        if line.is_empty() {
            return Ok(());
        }
        if self.has_last_chunk {
            let trailer = line.split_once(':').filter(|_| self.trailers.len() < MAX_TRAILER_COUNT);
            let (name, value) = trailer.ok_or_else(create_error)?;
            self.trailers.push((name.to_ascii_lowercase(), value.trim().to_owned()));
        } else {
            let size = line.split_once(';').map_or(line, |(size, _)| size);
            self.remaining_chunk_bytes =
                usize::from_str_radix(size, 16).map_err(|_| create_error())?;
            self.has_last_chunk = self.remaining_chunk_bytes == 0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_boundaries_do_not_change_the_result() {
        let body = b"3;chunk-signature=ab\r\na\r\n\r\nb\r\n0123456789\n\r\n0\r\nX-Sum: v=\r\n\r\n";
        for frame_length in 1..=body.len() {
            let (mut decoder, mut output) = (ChunkedDecoder::default(), Vec::new());
            for frame in body.chunks(frame_length) {
                decoder.decode(Bytes::from_static(frame), &mut output).unwrap();
            }
            assert_eq!(output.concat(), b"a\r\n0123456789\n");
            assert_eq!(decoder.trailers, [("x-sum".to_owned(), "v=".to_owned())]);
        }
    }
}
