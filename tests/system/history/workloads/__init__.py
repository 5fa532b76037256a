"""The applications. Each host runs one process for each class in WORKLOADS."""

from history.workloads.appends import Appender, LogReader
from history.workloads.attributes import AttributeReader, AttributeWriter
from history.workloads.images import ImageContender, ImageOwner, ImageReader, SharedImageWriter
from history.workloads.locks import LockUser
from history.workloads.names import NameReader, NameWriter
from history.workloads.publication import PublicationReader, Publisher
from history.workloads.trees import TreeBuilder, TreeScanner

WORKLOADS = (
    *(Appender, LogReader),
    *(AttributeWriter, AttributeReader),
    *(ImageOwner, SharedImageWriter, ImageReader, ImageContender),
    LockUser,
    *(NameWriter, NameReader),
    *(Publisher, PublicationReader),
    *(TreeBuilder, TreeScanner),
)
