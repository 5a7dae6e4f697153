W=/work/wt/narrow
F=-O2 -DNDEBUG -std=c++20 -I$W/src -I$W/include -isystem $W/build/release/generated -MMD
VPATH=$W/src/peer/order
O=model.o $(notdir $(patsubst %.cc,%.o,$(filter-out %ledger_file.cc,$(wildcard $W/src/peer/order/*.cc))))
model: $O
	@g++ -o $@ $O $W/build/release/libkvtarn_base.a $(shell pkg-config --libs absl_node_hash_map absl_strings absl_str_format absl_hash protobuf spdlog libcrypto)
%.o: %.cc
	@g++ $F -c $< -o $@
-include *.d
