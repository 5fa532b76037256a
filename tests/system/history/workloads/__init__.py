"""The applications. Each host runs one process for each item of WORKLOADS."""

from history.workloads.appends import Appender, LogReader
from history.workloads.archives import ArchiveExtractor, ArchiveScanner
from history.workloads.attributes import AttributeReader, AttributeWriter
from history.workloads.frames import FramePublisher, FrameReader, FrameRemover
from history.workloads.images import ImageContender, ImageOwner, ImageReader, SharedImageWriter
from history.workloads.jobs import JOB_RESTARTERS, JobKiller
from history.workloads.locks import LockUser
from history.workloads.moves import DirectoryMover
from history.workloads.names import NameReader, NameWriter
from history.workloads.publication import PublicationReader, Publisher
from history.workloads.rewrites import RewriteReader, Rewriter
from history.workloads.sequences import SequenceReader, SequenceWriter
from history.workloads.streams import StreamReader, StreamWriter
from history.workloads.trees import TreeBuilder, TreeScanner

WORKLOADS = (
    *(Appender, LogReader),
    *(ArchiveExtractor, ArchiveScanner),
    *(AttributeWriter, AttributeReader),
    *(FramePublisher, FrameReader, FrameRemover),
    *(ImageOwner, SharedImageWriter, ImageReader, ImageContender),
    LockUser,
    DirectoryMover,
    *(NameWriter, NameReader),
    *(Publisher, PublicationReader),
    *(Rewriter, RewriteReader, RewriteReader),
    *(StreamWriter, StreamReader),
    *(TreeBuilder, TreeScanner),
    *(JobKiller, *JOB_RESTARTERS),
    *(SequenceWriter, SequenceReader),
)
