//! The k-way merge of the extents of several runs.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use asterism_storage::Result;

use crate::group_key::{Key, get_partition};
use crate::run::{Cursor, ExtentHeader, Run, RunWriter};
use crate::tombstones::Tombstones;

const READ_BYTES: usize = 64 << 10;
const COPY_BYTES: u64 = 16 << 10;

/// Concatenates the extents of equal keys, oldest first. It can pause within a large extent.
pub(super) struct ExtentMerger {
    inputs: Vec<Input>,
    /// The next key and the index of each input that is not in `current_inputs` or exhausted.
    next_keys: BinaryHeap<Reverse<(Key, usize)>>,
    /// The inputs whose payload is copied next, in order.
    current_inputs: VecDeque<usize>,
    previous_key: Option<Key>,
    processed_bytes: u64,
}

struct Input {
    cursor: Cursor,
    /// The last header read; `payload_bytes` decreases as the payload is consumed.
    header: ExtentHeader,
}

impl ExtentMerger {
    pub fn new(runs: &[&Run]) -> Self {
        let open_input = |run: &&Run| Input {
            cursor: run.open_extents(READ_BYTES),
            header: ExtentHeader::default(),
        };
        Self {
            inputs: runs.iter().map(open_input).collect(),
            next_keys: BinaryHeap::new(),
            current_inputs: (0..runs.len()).collect(),
            previous_key: None,
            processed_bytes: 0,
        }
    }

    pub fn processed_bytes(&self) -> u64 {
        self.processed_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.inputs
            .iter()
            .map(|input| input.cursor.get_memory_bytes())
            .sum()
    }

    /// Returns true at the end of `partition`, or false once `processed_bytes` reaches `stop_bytes`.
    pub fn merge_partition(
        &mut self,
        partition: usize,
        tombstones: &mut Tombstones,
        writer: &mut RunWriter,
        stop_bytes: u64,
    ) -> Result<bool> {
        while self.processed_bytes < stop_bytes {
            if let Some(&index) = self.current_inputs.front() {
                self.copy_payload(index, writer)?;
                continue;
            }
            match self.next_keys.peek() {
                Some(&Reverse((key, index))) if get_partition(key) <= partition => {
                    if get_partition(key) < partition || self.previous_key.replace(key) >= Some(key)
                    {
                        return Err(self.inputs[index]
                            .cursor
                            .create_error("extent out of key order"));
                    }
                    self.begin_group(key, tombstones.contains_next(key), writer)?;
                }
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    fn begin_group(&mut self, key: Key, is_removed: bool, writer: &mut RunWriter) -> Result<()> {
        let mut merged = ExtentHeader::default();
        while let Some(&Reverse((next_key, index))) = self.next_keys.peek()
            && next_key == key
        {
            self.next_keys.pop();
            self.current_inputs.push_back(index);
            let Input { cursor, header } = &mut self.inputs[index];
            merged = merged.concatenate(header);
            self.processed_bytes += ExtentHeader::MAX_ENCODED_BYTES as u64;
            if is_removed {
                self.processed_bytes += header.payload_bytes.min(READ_BYTES as u64);
                cursor.offset += std::mem::take(&mut header.payload_bytes);
            }
        }
        if is_removed {
            Ok(())
        } else {
            writer.begin_extent(&merged)
        }
    }

    /// Copies part of an input's payload, and reads its next header once the payload is consumed.
    fn copy_payload(&mut self, index: usize, writer: &mut RunWriter) -> Result<()> {
        let Input { cursor, header } = &mut self.inputs[index];
        let size_bytes = header.payload_bytes.min(COPY_BYTES);
        writer.append_payload(cursor.read_exact(size_bytes as usize)?)?;
        header.payload_bytes -= size_bytes;
        self.processed_bytes += size_bytes;
        if header.payload_bytes == 0 {
            self.current_inputs.pop_front();
            if let Some(next_header) = cursor.read_header()? {
                *header = next_header;
                self.next_keys.push(Reverse((header.key, index)));
            }
        }
        Ok(())
    }
}
