//! The set of runs at one time, and the manifest file that makes it durable.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zoweave_protocol::codec;

use super::directory::{DataDirectory, MANIFEST_FILE};
use super::encoding::{append_checksum, strip_checksum};
use super::log::{Generation, Marker};
use super::run::{NewRun, Run};
use super::segment::{Pointer, Segment, SegmentNumber};
use crate::store::StoreError;

/// It stays readable after a compaction, whose inputs are deleted only with their last tree.
#[derive(Debug, Clone, Default)]
pub struct Tree {
    /// The last generation of the log that the runs hold.
    pub generation: Generation,
    /// The marker of the next generation. A manifest from before store format 3 has none.
    pub log_marker: Option<Marker>,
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
    pub fn load(directory: &Arc<DataDirectory>) -> Result<Self, StoreError> {
        let bytes = directory.read_file(MANIFEST_FILE)?;
        let body = strip_checksum(&bytes)
            .ok_or_else(|| directory.report_damage(MANIFEST_FILE, "fails its checksum"))?;
        let (Manifest { generation, runs, segment_lengths }, log_marker) = codec::decode(body)
            .or_else(|_| codec::decode(body).map(|manifest| (manifest, None)))?;
        let mut tree = Self { generation, log_marker, ..Self::default() };
        for (number, length) in segment_lengths {
            tree.segments.insert(number, Arc::new(Segment::open(directory, number, length)?));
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
        let bytes = append_checksum(match self.log_marker {
            Some(_) => codec::encode(&(manifest, self.log_marker)),
            None => codec::encode(&manifest),
        });
        let rename = directory.prepare_replacement(MANIFEST_FILE, &bytes)?;
        // A rename that fails can still take effect.
        self.segments.values().for_each(|segment| segment.set_listed(true));
        Ok(rename()?)
    }

    /// Deletes the segments that an interrupted checkpoint or compaction left.
    pub fn remove_unlisted_segments(&self, directory: &DataDirectory) -> std::io::Result<()> {
        for name in directory.files.list_names()? {
            if Segment::parse_name(&name).is_some_and(|number| !self.segments.contains_key(&number))
            {
                directory.files.remove_file(&name)?;
            }
        }
        Ok(())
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
        let replacement = new_run.map(|NewRun { pointer, run, segments }| {
            self.segments.extend(segments.into_iter().map(|new| (new.number, Arc::new(new))));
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
