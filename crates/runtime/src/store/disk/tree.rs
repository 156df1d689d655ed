//! The set of runs at one time, and the manifest file that makes it durable.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zoweave_protocol::codec;

use super::directory::{DataDirectory, convert_read_error, report_damage};
use super::encoding::{append_checksum, strip_checksum};
use super::log::Generation;
use super::run::{NewRun, Run};
use super::segment::{Pointer, Segment, SegmentNumber};
use crate::files;
use crate::store::StoreError;

/// It keeps its segments open, so it stays readable after a compaction has deleted them.
#[derive(Debug, Clone, Default)]
pub struct Tree {
    /// The last generation of the log that the runs hold.
    pub generation: Generation,
    /// Newest first.
    pub runs: Vec<(Pointer, Arc<Run>)>,
    pub segments: BTreeMap<SegmentNumber, Arc<Segment>>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    generation: Generation,
    runs: Vec<Pointer>,
    segment_lengths: Vec<(SegmentNumber, u64)>,
}

impl Tree {
    pub fn load(directory: &DataDirectory) -> Result<Self, StoreError> {
        let path = &directory.manifest_path();
        let bytes = std::fs::read(path).map_err(|error| convert_read_error(path, error))?;
        let body = strip_checksum(&bytes).ok_or_else(|| report_damage(path, "fails its checksum"));
        let Manifest { generation, runs, segment_lengths } = codec::decode(body?)?;
        let mut tree = Self { generation, ..Self::default() };
        for (number, length) in segment_lengths {
            let segment = Segment::open(directory, number)?;
            if segment.length != length {
                return Err(report_damage(&segment.path, &format!("is not {length} bytes long")));
            }
            tree.segments.insert(number, Arc::new(segment));
        }
        for pointer in runs {
            tree.runs.push((pointer, codec::decode(&tree.read(pointer)?)?));
        }
        Ok(tree)
    }

    pub fn write_manifest(&self, directory: &DataDirectory) -> Result<(), StoreError> {
        let lengths = self.segments.iter().map(|(number, segment)| (*number, segment.length));
        let manifest = Manifest {
            generation: self.generation,
            runs: self.runs.iter().map(|(pointer, _)| *pointer).collect(),
            segment_lengths: lengths.collect(),
        };
        let bytes = append_checksum(codec::encode(&manifest));
        Ok(files::replace_file(&directory.manifest_path(), &bytes)?)
    }

    pub fn read(&self, pointer: Pointer) -> Result<Vec<u8>, StoreError> {
        self.get_segment(pointer)?.read(pointer)
    }

    pub fn get_segment(&self, pointer: Pointer) -> Result<&Arc<Segment>, StoreError> {
        self.segments.get(&pointer.segment).ok_or_else(|| {
            StoreError::from_corruption(format!("the manifest lacks segment {}", pointer.segment))
        })
    }

    /// Replaces the runs at `indexes` with `new_run`, and returns the segments that this frees.
    pub fn replace_runs(
        &mut self,
        indexes: Range<usize>,
        new_run: Option<NewRun>,
    ) -> Vec<Arc<Segment>> {
        let mut unused_segments = std::mem::take(&mut self.segments);
        let replacement = new_run.map(|NewRun { pointer, run, segment }| {
            self.segments.insert(pointer.segment, Arc::new(segment));
            (pointer, Arc::new(run))
        });
        self.runs.splice(indexes, replacement);
        for (pointer, run) in &self.runs {
            for number in run.external_bytes.keys().chain([&pointer.segment]) {
                self.segments.extend(unused_segments.remove_entry(number));
            }
        }
        unused_segments.into_values().collect()
    }
}
