#pragma once

#include "io/environment.h"

namespace rocksdb {
class Env;
}

namespace hivefs {

// Creates the store if `directory` holds none. `files`, if not null, replaces RocksDB's file
// access.
Result<std::unique_ptr<KeyValueStore>> OpenRocksDbStore(Environment& environment,
                                                        const std::string& directory,
                                                        KeyValueOptions options,
                                                        rocksdb::Env* files);

}  // namespace hivefs
